# A change of `target_recall` misses the new target

**Found by** a model-run test of the limits, on 1.1M × 32 `catalog` rows.

**Symptom.** After a `PATCH` from 0.99 to 0.95, recall@1000 was 0.926 until the next calibration. A change to 0.99 and back to 0.9 during a calibration left a recall@1000 of 0.818, and no further calibration followed.

**Cause.** A level scales the miss that the target permits, so it has its measured effect only with the target that it was fitted for. Searches and trials took the target from their snapshot's settings.
We had adapted the levels to a higher target, and assumed that a lower one needs nothing. But the true miss grows faster than the accepted estimate.

**Fix.** Searches keep the calibrated target until the calibration of a lower one. A batch of trials names its calibration's target, and a snapshot with another one aborts it.
The estimated levels of a new model now keep their target too, so a change during a retraining adapts them.

The first version left the audits with the setting. A model-run test of it showed that they then lowered a level under the old target, and that this level had a recall@1 of 0.78 to 0.84 from the calibration's commit.
Audits now use the searches' target, so that commit discards them.

Comparing the target before and after each batch on the controller would have missed two changes within one batch.

**Cost.** A lower target saves time only from its calibration. A change during a calibration repeats it, after some seconds of retries.

**Test.** `TargetChangeTest`. Without the fix, its eight searches probe 56 lists instead of 147, and the calibration fits the level 0 for `k` = 100 instead of 6.
