# Short rows among long ones miss the target recall

**Found by** a model-run test of unusual inputs.

**Symptom.** With every second row 1e30 times as long, searches for the short rows had a recall of 0.65, in one of three datasets.

**Cause.** The first guess was an overflow of float32, since a factor of 1e6 showed nothing. But those searches all scanned exactly three lists, and eight gave 0.98.
The short rows lie at the mean of all rows, so they are central queries. A calibration removed central rows from its sample, and fitted the central level only on means of rows, which do not resemble a dense cluster there. With 1e6, that level happened to be higher.

**Fix.** If at least 32 sampled rows are central, up to 128 of them are a further group of central queries. The central level is the greatest of all groups.

**Cost.** Those trials, only in such collections. The searches of the test scan 27 lists instead of 3.

**Test.** `test_short_rows_at_the_mean_of_long_rows_reach_target_recall`: 0.654 before, and 1 now.
