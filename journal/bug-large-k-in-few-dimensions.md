# A large `k` in few dimensions misses the target recall

**Found by** a model-run test of the index.

**Symptom.** On 1.1M × 8 Gaussian rows, recall@10,000 was 0.79 at a target of 0.95, until audits reacted.

**Cause.** A calibration measured no `k` above the square of the dimension, and added four levels for those. That assumption was wrong: the measured levels rise from 8 to 22.
The sum also treated the level 0 as a number, although it stands for 12, so it lowered the effort to 4.

**Fix.** A calibration measures each `k` up to an eighth of the rows. The extrapolation beyond that starts from 12 instead of 0.
The level 0 was also lost when a raised target or a filter's wider buckets added a few levels to it; it now stays at least 12 there too.

Four levels for each further bucket were rejected: only a `k` above an eighth of the rows is still extrapolated, mostly by one bucket.

**Cost.** An import of 16 dimensions took 0.9 instead of 0.6 CPU seconds at 10,000 rows, and 19.4 to 20.3 instead of 15.6 at 1M rows, in two runs each. Nothing changes from 100 dimensions on.

**Tests.** `test_k_above_the_square_of_the_dimension_reaches_target_recall`, whose recall@1,000 rose from 0.61 to 0.84 at a target of 0.8. `FitBucketLevelsTest.ExtrapolatesFromTheEffortOfLevelZero` and `EffortLevelsTest.NoIncreaseOfTheLevelZeroLowersTheEffort`.
