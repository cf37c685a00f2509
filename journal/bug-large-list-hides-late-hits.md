# A large list without matches hid the late hits of a filtered search

**Found by** an independent model-run test of the core.

**Symptom.** 30,000 clustered rows of dimension 64 have log-normal norms, and a filter matches the longest fifth. Default `l2` searches have recall@50 0.87 to 0.96,
depending on the data seed. `0695b4c` has the bug too.

**Cause.** The check of the estimate doubles the lists while the less promising half of their rows holds many hits. k-means puts 45% of these rows, the shortest, into one
list. It has almost no matches and is last by estimate, so it was that whole half, and the search stopped. In traced searches, the ten lists before it
held about 20 of the 50 hits, against an estimate of 2.

**Fix.** Under a filter, the check runs a second time with the lists divided by their number instead of their rows. It has no new constant.

**Cost.** Recall@50 and the scanned share of the matching rows, for 300 queries on one model per data seed:

| Data seed, sigma of the norms | Filter | Before | After |
|---|---|---|---|
| 2, 1 | Longest fifth | 0.926 (64%) | 0.993 (87%) |
| 3, 1 | Longest fifth | 0.877 (59%) | 0.995 (88%) |
| 3, 1 | Random fifth | 0.999 (70%) | 0.999 (70%) |
| 4, 0.5 | Longest half | 0.993 (42%) | 0.996 (44%) |
| 4, 0.5 | Random fifth | 0.997 (34%) | 0.997 (35%) |
| 5, 0 | Random 90% | 1.000 (25%) | 1.000 (25%) |
| 5, 0 | A fifth of the clusters | 0.999 (65%) | 0.999 (66%) |

Four further seeds have 0.990 to 0.998 under the first filter. Searches without a filter are unchanged; calibration measures those on the actual list sizes.

**Other attempts.** Omitting the leading lists without hits changed nothing. Limiting each row count to twice the mean was as good as the fix, but needs a constant.

**A wrong guess.** The finder suspected that the estimate overlooks lists with far centroids and large radii.

**Test.** `EstimateCheckTest.LargeListWithoutMatchesDoesNotHideLateHits`.
