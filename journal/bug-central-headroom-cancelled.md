# The calibration cancelled the headroom of central queries

**Symptom.** `test_means_of_gaussian_rows_reach_target_recall_from_the_first_query` failed once with a recall of 0.949. Over 15 trainings, the lowest was 0.954, and exact precision gained nothing.

**Cause.** A calibration tries each level as an unaudited search would use it, with its headroom. So it fitted central levels that were lower by that headroom. Raising the headroom from 12 to 20 levels changed no probe count, which revealed it.

**Fix.** Central trials have no headroom, and the searches get 12 levels, up to level 60, which is now a trial level too. Over 30 trainings, the lowest recall was 0.9994, with 114 instead of about 43 of 283 lists until the class is audited.

**Test.** `EffortLevelsTest.CentralQueriesHaveHeadroomOverTheirTrials`.
