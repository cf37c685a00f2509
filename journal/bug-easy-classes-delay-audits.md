# Easy searches delayed the audits of a class with a low recall

**Symptom.** 330,000 rows of 128 components on three nodes of two threads. Ten hard queries per second had `k` = 1, and 60 easy ones six other values of `k`.
The hard queries had a recall of 0.88 after 60 s and after 100 s. Without the easy ones, it was 0.99 after 60 s.

**Cause.** Each turn audited up to 16 queries of every class. The budget allowed about 15 audits per second, so each class waited for all others.

**Fix.** `AuditSchedule` marks a class as suspect while a moving mean of its audited miss exceeds the permitted one. Only such a class keeps its whole
sample when the budget is short, and `AuditBudget` lets it pass the audits of other collections. With this and
[the stable query type](bug-raised-level-changes-query-class.md), the same traffic had a recall of 1.00 from 10 to 20 s on. The cost is that
a class without misses may be confirmed later.

**Test.** `audit_schedule_test.cc`.

## A too small first increase

At 330,000 × 768, the first proof raised a level from 3 to 22, where 47 was needed. The recall then stayed at 0.85 for 75 s, because a proof of that smaller deficit takes
over 128 audits. After one proof, a class's level now rises whenever the mean of its audits is too low. The same traffic had 0.95 from 10 to 20 s on; each figure is one run.
The test is `RecallPolicyTest.CorrectsATooSmallIncreaseWithoutASecondProof`.
