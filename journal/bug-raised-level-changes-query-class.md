# A raised level moved its queries to a class with a low level

**Symptom.** 330,000 rows of 128 components, one stored view per item, and ten second views per second with `k` = 1. Audits raised the
ordinary level from 8 to 37, but recall only rose from 0.72 to 0.86. It reached the target when audits had raised the unusual class too,
25 to 86 s later.

**Cause.** A query is unusual if its first round needs over twice the typical lists. That round was planned at the audited level, so a high
level made nearly every query unusual, and it was then searched at that class's level, 16. The ordinary class lost its queries, and with them
the audits that could lower its level again.

**Fix.** The type is decided at the level that precedes all audits. A class whose level audits have changed plans its first round twice, from one estimate.
Giving unusual queries the greater of both levels would have kept them at the ordinary one forever.

**Test.** `ProbeRuleTest.AuditedLevelAppliesWithoutChangingTheQueryType`.
