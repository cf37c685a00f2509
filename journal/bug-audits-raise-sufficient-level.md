# Audits raise a level without evidence of a low recall

**Found by** a model-run test of limits, and a model-run review of the design.

**Symptoms.**

1. If a class was audited during the first calibration, its level returned from 10 to 64 right after that. Searches then scanned 1,414 lists instead of 66.
2. In the review's simulation with a true recall of 0.958, over 90 of 100 runs raised the level, from 8 to as much as 21.
3. `miss_factor` was 8 although no level had risen.

**Causes.**

1. The verdict "keep the level" was stored as a number, and outlived the calibration that it had judged.
2. A level rose whenever the upper confidence bound of its miss was too high. A violation that was found with limited weights was fitted with the unlimited ones.
3. A confirmed initial level was compared with the calibrated one, without its headroom.

**Fix.** A verdict is void once the class's level without audits changes, and the audits are judged again. `miss_factor` compares with that level too.

A level rises after a violation: a mean miss above the permitted one by three standard errors from 8 audits on, by one from 256 on, or at all at 2,048. The last rule keeps a small deficit from lasting.
The new level is fitted with the weights that showed the violation. The upper bound applies during the next 512 audits, to confirm that level.
One raise on uncertainty remains: the first 512 audits of a class must exclude 1.2 times the permitted miss. With `k` = 1, that needs a measured recall of about 0.964.

**What failed.** Without that exception, `test_audits_restore_the_recall_of_new_views_of_items_within_a_minute` failed on 320,000 rows in some runs. Its recall@1 starts at 0.943, which 600 audits cannot tell from 0.95, so the former rule had passed it by uncertainty.
Restoring such a recall within a minute and raising only on evidence exclude each other, and the recall has priority.

Ending that confirmation once 512 audits were retained left a miss of 0.0504 in 2 of 20 runs of `AuditsOfAnOverloadedNodeRestoreALowRecall`: a violation's audits can include older ones, which understate the level.

**Cost.** A deficit of less than a standard error that begins after the first 512 audits is corrected only after up to 2,048.

**Tests.** `RecallPolicyTest.AuditsBeforeACalibrationDoNotUndoIt`, `UncertaintyDoesNotRaiseALevelJustAboveTheTarget`, `CorrectsARecallJustBelowTheTarget` and `FirstAuditsOfKOneCorrectADeficitThatTheyCannotProve`; `EffortLevelsTest.ConfirmedHeadroomIsNoMissFactor`.
In the original reproduction, searches now scan 65 lists after the calibration.

`test_means_of_offset_rows_reach_target_recall_from_the_first_query` again requires a mean of 0.95. It had been relaxed by three standard errors.
