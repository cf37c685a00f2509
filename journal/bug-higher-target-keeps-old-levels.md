# A higher target kept the levels of the lower one

**Symptom.** On 320,000 rows, `PATCH` raised `target_recall` from 0.5 to 0.95. Until the next calibration, 26 s later, central queries had a recall@10 of 0.83
and ordinary ones 0.93. Release 0.3.0 had 0.995 and 0.949.

**Cause.** Only the accepted estimate follows the target. The list count of central queries, and of levels above 22, depends on the level alone.

**Fix.** Until the calibration, each halving of the permitted miss adds seven levels to those, and two to the others. The calibration of this case
added about six and two. Scanning all lists instead would overload a large collection.

**Test.** `ProbeInputsTest.HigherTargetRaisesTheLevelsUntilItIsCalibrated`.
