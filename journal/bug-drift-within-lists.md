# Rows that pile up in one list started no retraining

**Symptom.** After 120,000 rows were upserted around one of 60,000, or zero placeholders were overwritten with real vectors, searches scanned 7 to 8 times the rows of a new model, for good.

**Cause.** Drift was a rise of the calibrated list count. These rows make one list huge, and the count does not rise.

**Fix.** Each calibration records the imbalance: the mean size of a row's list over the mean size of a list. It is the factor between probed lists and probed rows. An imbalance of at least 3 starts a
retraining if it has doubled since the model's first calibration, or if half of the rows are newer than the model. The second rule covers placeholders, whose first imbalance is already the highest. Without
either condition, a collection with many equal rows would retrain forever.

**Tests.** `TrainingPolicyTest.RetrainsWhenNewRowsFillOneList`, `RetrainsUnevenListsOnceHalfOfTheRowsAreNew`, and `test_rows_that_fill_one_list_start_a_retraining` on real nodes.
