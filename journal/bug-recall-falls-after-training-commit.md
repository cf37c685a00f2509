# Recall fell between a training's commit and its calibration

**Found by** an independent model-run test of the recalibration for long rows.

**Symptom.** During the retraining of a `dot` collection with 20 long rows, recall@1 fell from 0.995 to 0.80 for 2 s.

**Cause.** The provisional calibration of a new model discarded the margins of each `k`.

**First fix.** It kept them until they were measured again. In an independent model-run test, recall@1 still fell to 0.80 after a first training, which has no
margins to keep, and after one from 40 to 316 lists.

**Second cause.** The margin that hits in arbitrary lists need grows with the list count, by 1.2 per doubling on average in the first four rows of this table. It has
recall@1 and the scanned share of 1,000 queries, in one run each. The fixed margins were measured without list summaries, as a new model has none.

| Rows | Lists | Calibrated margin of `k` = 1 | With it | Margin 1.5, the former default | Margin 8 |
|---|---|---|---|---|---|
| 100,000 × 32 under `dot`, 20 long rows | 40 | 2.9 | 0.988 (52%) | 0.982 (51%) | 1.000 (90%) |
| | 100 | 3.9 | 0.972 (48%) | 0.915 (35%) | 0.999 (86%) |
| | 316 | 5.7 | 0.978 (46%) | 0.873 (23%) | 1.000 (77%) |
| | 1,000 | 8.5 | 0.975 (49%) | 0.602 (11%) | 0.992 (66%) |
| 40,000 × 64, four views of each item | 25 | 5.2 | 0.991 (83%) | 0.920 (59%) | 0.999 (96%) |
| | 200 | 7.0 | 0.989 (72%) | 0.785 (23%) | 0.992 (80%) |
| | 800 | 6.7 | 0.986 (57%) | 0.722 (14%) | 0.997 (75%) |
| Control: 100,000 × 32, clustered | 316 | 0 | 1.000 (2%) | 1.000 (3%) | 1.000 (18%) |
| | 1,000 | 0 | 0.998 (1%) | 0.999 (1%) | 1.000 (10%) |
| Control: 100,000 × 16, Gaussian | 316 | 0.4 | 0.984 (12%) | 0.997 (18%) | 1.000 (80%) |

**Fix.** Until its calibration, a model without a measured predecessor has the margin 8 for every `k`. Any other has the margins of its predecessor, plus 1.5 per doubling
of the lists and at most plus 8. A uniform margin of 8 would multiply the load of a large, busy collection at every retraining.

**Cost.** Between the commit of a first model and its calibration, searches of ordinary rows scan 4 to 10 times the rows that they did; before that commit they were exact. An automatic
retraining after growth has 2.8 times the lists, which adds 2.25 to the margins. Nothing changes after the calibration.
An independent model-run test measured 18 to 24 times the calibrated rows for a first model. At 60% of a cluster's capacity, a retraining refused 35 to 37% of the searches for 22 to 39 s, against 5 to 7% before the fix (two runs each).
Another sent 2,000 queries/s after a first `dot` import with 2,000 lists. They scanned 30 to 66% of the rows instead of 0.9%, and 63 to 98% were refused for 17 to 47 s; with the default list count, 8%.

**Third fix.** An independent model-run test had recall@1 0.88 to 0.93 after a first training of 1,000 lists, on 60,000 `dot` rows of which 5 are long. Under `dot`, the margin 8 now
grows by 1.5 per doubling above 256 lists, up to 12. The table above shows no such growth for several views of an item, so other metrics keep 8.
The lowest recall@1 of 1,000 queries from the training to the end of its calibration, and the scanned share of that batch, in one run each:

| Data seed | Lists | Before | After |
|---|---|---|---|
| 5 | 1,000 | 0.895 (39%) | 0.982 (57%) |
| 7 | 1,000 | 0.919 (41%) | 0.957 (63%) |
| 8 | 500 | 0.977 (47%) | 0.967 (47%) |
| 9 | 3,000 | 0.959 (40%) | 0.979 (48%) |

Without long rows, searches of 1,000 lists scan up to 55% of the rows instead of 36% until the calibration, and 3% after it.

**What remains.** These margins are estimates, so rows that need more are below the target until the calibration. Calibrating a model before its commit was not tried.
A first model gets no such margins during a rolling upgrade.

**A wrong guess.** `sivf bench` on a million rows had recall 0.965 to 0.967 with 42 lists after the first fix, and 0.971 to 0.972 with 45 before it. By reading, that fix
is not the cause: calibration's trials ignore the provisional margins, its result replaces them, and the benchmark searches only after that. The probable cause is
calibration's random sample of 512 queries. Two imports of equal rows with one build gave 8 and 9 lists, and 11 and 12. The benchmark was not repeated.

**Tests.** `CalibrationTest.NewModelHasRaisedMarginsUntilItIsCalibrated`, which fails without the fix, `CalibrationPolicyTest.ProvisionalCalibrationKeepsTheMarginOfEachK`,
`ProvisionalMarginsGrowWithTheListCount`, `MarginOfAFirstDotModelGrowsWithTheListCount` and `ProvisionalMarginsAreHighWithoutAMeasurement`.
