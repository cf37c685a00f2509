# Overload raises a sufficient effort level

**Symptom.** On [400 workers](400-workers.md), audits raised the level from 8 to 14, or from 95 to 250 lists, although the true recall was 0.964. On 37 nodes, they raised it from 8 to 12 as the cluster saturated.

**Cause.** An audit is weighted by the searches that it stands for. Audits starve on a saturated node, so a turn lasts long, audits one query, and gives it the weight of thousands.
The effective sample size then falls from hundreds to a few, while `ClassAudits` still counted 256 audits. It keeps a level only while the upper confidence bound of the miss is permitted, so the uncertainty alone raised it.
The audits of those runs were not recorded. The cause is inferred from the code, and from the simulation below, which gives the same levels.

**Fix.** The rules that rely on 256 audits lower the greatest weights until none exceeds 1/256 of the total. A proof of low recall, the level that follows it, and a decrease use the true weights.

Simulated audits at `k` = 50, with gamma-distributed misses (shape 0.4), 100 seeds each. Several hundred audits of weight 8 precede those of the table.

| Later audits | Figure | Before | After |
|---|---|---|---|
| 64 of weight 3,000, miss 0.036 | Mean greatest level, from 8 | 15.1 | 8.2 |
| | Runs that reach level 12 | 87 | 0 |
| Weight 3,000, miss 0.4, 0.15 and 0.08 | Audits until the recall is restored | 6, 6, 8 | 30, 129, 203 |
| Weight 8, the same misses | | 31, 113, 209 | 31, 113, 209 |

So a real deficit that begins together with an overload now takes as many audits as under even load. It took fewer only because any heavy audit raised the level.

Counting only the effective sample size toward the 256 was rejected: under bursts, a class might never be audited, and a small deficit never be corrected.

**Tests.** `RecallPolicyTest.FewAuditsOfAnOverloadedNodeDoNotRaiseASufficientLevel` and `AuditsOfAnOverloadedNodeRestoreALowRecall`.
