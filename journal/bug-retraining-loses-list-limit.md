# A retraining loses the limit of lists

**Symptom.** On 37 nodes with 80M × 768 rows, most searches failed from the first step of a retraining on. They scanned 373 to 464 lists instead of 86.

**Cause.** The [limit of lists](400-workers.md) applied only to a collection with one model. A level that was calibrated on two models, 3 in that run, would then have been used with the limit after the last step, at about 40 lists.
A review found two more mismatches between a level and its limit. The limit followed the present rows, so it could begin between two calibrations, and it did not follow a raised `target_recall`.

**Fix.** The limit applies to each model, and depends on the row count of the calibration. A new model that gains the limit starts at level 12 or more. Each halving of the permitted miss widens the limit by four levels until the next calibration.

A build with lowered thresholds (256 lists of 256 rows, 8 lists at level 0, steps from 1 MiB) retrained 300,000 × 64 `embedding` rows once. Through all steps, 400 queries had a recall of 0.966 to 0.987, and scanned 68 to 84 lists.

**Open.** Filtered searches have no limit, and were not measured at this size.

**Tests.** `ProbeRuleTest.LevelLimitsTheEstimatedListsOnlyOfVeryLargeCollections` and `CalibrationPolicyTest.ProvisionalLevelsRiseIfTheModelGainsAListLimit`.
