# Default searches missed `target_recall` between a mass delete and its calibration

**Found by** an independent model-run test of the recall fixes.

**Symptom.** Of `l2` rows with log-normal norms, the shortest four fifths were deleted. Recall@1 was 0.84 to 0.88 for about 5 s.

**Cause.** The list summaries still counted the deleted rows. One large list without hits was then the whole last half of the scanned rows, which hid
the late hits. The check by list count applied only under a filter.

**Fix.** It also applies if rows may have been removed. The script then gave 0.992 to 1.000 in nine collections.

**Cost.** None was measurable with 5% of 60,000 rows deleted, in one run each: 1.8 to 2.8% of clustered rows were scanned instead of 1.6 to 2.6%, and
24 to 30% of Gaussian rows instead of 28 to 31%. The runs had different trainings.
An independent model-run test on one model found a cost under `dot`: with varying norms, searches scan 14 to 43% more rows after a few rows are replaced, and 18 to 29% more with
supplied centroids. Under `l2` and `cosine`, it was at most 4%.

**Test.** `ProbeRuleTest.LargeListOfDeletedRowsHidesNoLateHits`.
