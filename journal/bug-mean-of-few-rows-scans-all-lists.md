# The mean of three rows scans all lists (open)

**Found by** the [run on 400 workers](time-on-400-workers.md).

**Symptom.** On 300M rows, such a query scanned all 17,321 lists. On `embedding`, 4M × 64 in 4,096 lists, it scans half of them, for a recall of 0.998.

**Cause.** Every central query scans the count of lists of its level, and the level must suit the hardest: the means of 128 rows.

**Attempts.** A central query starts with at least the typical lists, and doubles them while `HasHitsInLastHalf`. The calibration then fits levels near 15 instead of 48. Recall@50 and mean lists on those 4M rows, 100 queries each:

| Rule | Mean of 2 rows | 3 | 10 | 100 |
|---|---|---|---|---|
| Fixed count; kept | 0.975, 968 | 0.998, 2,098 | 1.000, 2,428 | 1.000, 2,428 |
| Doubling by distance and by the estimate | 0.972, 403 | 0.994, 706 | 0.997, 1,115 | 0.999, 1,560 |
| Only by distance | 0.973, 405 | 0.993, 629 | 0.995, 1,102 | 0.998, 1,643 |
| The same at twice the tolerance, with the levels of the row before | 0.967, 275 | 0.980, 424 | 0.976, 634 | 0.989, 1,083 |

The last rule had a recall of 0.944 in `test_means_of_offset_rows_reach_target_recall_from_the_first_query`, although it was calibrated.
The other two overshoot where the hits spread over most lists: on 30,000 rows, the recall suite's profiles scanned nearly all `embedding` rows instead of about 70%.
Doubling only by distance is the most promising, but has not passed through all tests of recall.

**Test.** None for means. The README's row on unusual queries covers them.
