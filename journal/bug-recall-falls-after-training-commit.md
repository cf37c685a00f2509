# Recall fell between a training's commit and its calibration

**Found by** an independent model-run test of the recalibration for long rows.

**Symptom.** During the retraining of a `dot` collection with 20 long rows, recall@1 fell from 0.995 to 0.80 for 2 s.

**Cause.** The provisional calibration of a new model discarded the margins of each `k`.

**Fix.** It keeps them until they are measured again. The lowest recall@1 was then 0.990 in two runs. A first model has no margins to keep.

**Test.** `CalibrationPolicyTest.ProvisionalCalibrationKeepsTheMarginOfEachK`.

**Still open.** In an independent model-run test of the fix, recall@1 fell to 0.80 after a first training, and after one from 40 to 316 lists. A high
margin until the calibration was not tried. `tests/known_bugs/search/recall_falls_after_training_with_more_lists.py` is expected to fail.
