# A long retraining ended below the target recall

**Found by** a model-run test of the limits. A retraining of 2M × 48 rows from 500 to 1,414 lists, slowed to over a minute, had a recall@50 of 0.918 and a recall@1000 of 0.869 from its last old segment until its final calibration.

**Cause.** After a minute, a calibration ran between two steps. With two models, each scanned the ranks that either selected, and with the greater cutoff, so levels of 2 sufficed where one model needs 7.
They stayed in force when only the new model remained. A retraining after a cancelled one inherited such levels too.

**Fix.** No calibration runs between the steps; the models [have their own levels](bug-retraining-overloads-searches.md). Levels that were fitted on several models pass to a new one with six more, and without a cutoff.

Never lowering the levels of several models would have covered both cases. But a small collection's level for all lists would then have outlasted a large import with other centroids.

**Cost.** A retraining of several models scans more lists than it needs until its end.

**Open.** A model-run test of this fix found the same cause when a compaction removes a model: on 1.05M × 32 rows, recall@1000 was 0.889 until the next calibration, in one run.
The headroom applies only when a model is added. Applying it in `GetEffortLevels` is untried. `ProbeInputsTest.LevelsRiseWhenAFittedModelIsRemoved` is expected to fail.

**Tests.** `RetrainingSearchTest.NoCalibrationIsFittedOnTwoModels` and `CalibrationPolicyTest.ProvisionalLevelsExceedThoseOfSeveralModels`.
