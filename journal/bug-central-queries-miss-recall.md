# Default `l2` searches miss `target_recall` for queries near the center of the rows

**Found by** an independent model-run test of [the fix for short queries](bug-short-queries-miss-recall.md).

**Symptom.** With 1 added to every component of that bug's data, which changes no distance, recall@10 is 0.69 to 0.81; `0695b4c` has 0.61. Means of 9
Gaussian rows of dimension 10 have a recall@100 of 0.89 to 0.92. The measured recall later raises both to 0.92 to 0.95.

**Cause.** That fix measures norms from the origin, and compares the query only with its nearest list, whose centroid may be near the center too. The
second case was not traced.

**Fix.** A query is central by its distance from the rows' mean. Such queries scan the nearest lists, at [levels](effort-levels.md) that are calibrated on means of stored rows.
Both cases have 0.976 to 0.995 from the first query, at two to seven times the rows.

**Test.** `tests/test_recall_of_unlike_queries.py`.
