# A category of long rows hid later promotions

**Found by** an independent model-run test of the recalibration for long rows.

**Symptom.** A `dot` collection of 40,000 unit vectors has 100 similar rows of norm 3.2. After 20 other rows get the norm 3, recall@10 is 0.905 and 0.916, against 0.971 in the control.

**Cause.** `HasGainedLongRows` needed 25% more long rows, whatever their direction. Two earlier triggers, the greatest norm and this count, had failed.

**Fix.** Each `dot` segment records its 32 lists with the longest rows. Similar rows share a list, so the lists count the directions of long rows,
and 25% more lists above some norm cause a calibration. A category can fill all 32, so a second trigger compares the gain of long rows with what the growth
of the collection explains. The original script then has recall@10 0.972.

**Cost.** Up to about 500 bytes of the manifest per `dot` segment, and more calibrations where the norms of new rows differ from the older ones.
In the test, searches scan 44% of the rows instead of 25%.

**Second attempt.** The second trigger first ignored norms that over 25% of the rows exceed. An independent model-run test then had recall@1 0.90 with
12,000 long rows. It now applies a binomial bound at every norm, and recall@1 is 0.977 to 0.993 for 5, 10 and 20 promotions.

**Third attempt.** Three promotions beside those 12,000 rows still looked like a random sample by their norms. Each `dot` segment now also records the 32 lists whose
longest row is the longest relative to the list's centroid, and 25% more lists above some ratio cause a calibration. A trained category has long centroids, so its
ratios are near 1 whatever its size. That takes about 500 further bytes per segment, whereas a maximum for every list would grow with the list count.
Recall@1 and the scanned share of 1,500 queries, in one run each and on different random rows:

| Promoted rows | Norm of the category | Before | After |
|---|---|---|---|
| 3 | 3.2 | 0.896 (39%) | 0.985 (65%) |
| 3 | 3.2 | 0.861 (29%) | 0.983 (51%) |
| 2 | 3.2 | 0.961 (38%) | 0.976 (39%) |
| 1 | 3.2 | 0.959 (33%) | 0.969 (42%) |
| 3 | 10 | 0.947 (40%) | 0.982 (59%) |

Nineteen flushes of 100 ordinary rows caused as many calibrations as before: none for unit norms, and one for log-normal norms.

**Fourth attempt.** An independent model-run test gave the other rows log-normal norms, clipped to 1. Lists of short rows then have the greatest ratios, and recall@1 after
3 promotions was 0.906 to 0.919 in 11 of 16 collections. Each `dot` segment now also records the 32 lists whose longest row exceeds the centroid's norm by the most, with the
same trigger and about 500 further bytes. Short rows cannot have a great excess. The test's 8 collections then had 0.966 to 0.982. Recall@1 and the scanned share in 4 further collections per seed:

| Data seed | Before | After |
|---|---|---|
| 6, the test's | 0.922 to 0.955 (30%) | 0.968 to 0.980 (40% to 48%) |
| 7 | 0.975 to 0.980 (37%) | 0.977 to 0.986 (36% to 38%) |
| 8 | 0.955 to 0.980 (32% to 48%) | 0.969 to 0.979 (31% to 46%) |

Nineteen compactions of 100 ordinary rows caused as many calibrations as before: none for unit or clipped norms, and one for log-normal norms.

**What remains.** By reading: a few promotions stay masked if over 25 lists have longer rows, over 25 have greater ratios and over 25 have a greater excess, as a category
of long rows with widely varying norms could cause. Comparing each new row with the greatest norm of its own list would need a value per list, and was not tried. Recall is low between the flush and the end of its calibration.

**Tests.** `test_dot_search_finds_rows_promoted_beside_a_long_category` (0.912 without the fix, 0.972 with it),
`test_dot_search_finds_few_rows_promoted_beside_a_large_long_category` (0.910 to 0.949 without the third attempt, 0.965 to 0.981 with it),
`CalibrationPolicyTest.RecalibratesForLongRowsInOtherLists`, `RecalibratesIfUnusuallyManyNewRowsAreLong`, `RecalibratesForARowThatIsLongRelativeToItsList` and
`RecalibratesForARowThatFarExceedsItsCentroidNorm`.
