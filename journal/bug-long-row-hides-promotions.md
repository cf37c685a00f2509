# One long row prevented the recalibration for later long rows

**Found by** an independent model-run test of [the trigger for long rows](bug-small-k-misses-first-hits.md), whose entry had named this limit.

**How it showed.** A `dot` collection of 40,000 unit rows had one row of norm 3.2. After 20 rows were upserted with norm 3 and compacted, recall@10 was 0.85 to 0.87.

**Cause.** The trigger compared one soft maximum of all norms. Rows that are a few percent shorter than the longest one do not change it.

**Fix.** Each `dot` segment also records a histogram of its norms, with 8 bins per doubling and at most 24 bins that are not empty. The collection is calibrated
again when the number of rows at or above any bin has grown by a quarter. Recall@10 is then 0.971 and 0.975. The soft maximum remains for growth within the highest bin.

**Cost.** The manifest has up to 24 bins per `dot` segment, and one for unit vectors. The lowest bin also counts all shorter rows, so a merge can cause an
unnecessary calibration. So can new rows beside segments of earlier releases, which have no histogram.

**What remains.** Deleted rows count until their segment is rewritten. A segment whose long rows occupy 24 bins masks promotions below all of them.

**Tests.** `test_dot_search_finds_rows_promoted_below_the_longest_one` (0.89 without the fix, 0.961 to 0.976 in nine runs with it), and
`CalibrationPolicyTest.RecalibratesForLongRowsBelowTheLongestOne`.
