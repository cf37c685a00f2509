# Default `l2` searches miss `target_recall` for queries near the center of the rows

**Found by** an independent model-run test of [the fix for short queries](bug-short-queries-miss-recall.md).

**Symptom.** With 1 added to every component of that bug's data, which changes no distance, recall@10 is 0.69 to 0.81; `0695b4c` has 0.61. Means of 9
Gaussian rows of dimension 10 have a recall@100 of 0.89 to 0.92. The measured recall later raises both to 0.92 to 0.95.

**Cause.** That fix measures norms from the origin, and compares the query only with its nearest list, whose centroid may be near the center too. The
second case was not traced.

**State.** Open. That fix was the only attempt. Measuring from the mean of the centroids is untried, since no time was left for its test.

**Test.** `tests/test_recall_of_unlike_queries.py`, which passes since [effort levels](../docs/recall.md) fixed this.
