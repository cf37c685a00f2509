# Calibrations of many small collections make searches time out

**Found by** an independent model-run test of [the limit on untrained tails](bug-untrained-tails-exceed-budget.md).

**Symptom.** With 70 small collections under updates and two threads per node, 4 to 16% of a lone client's searches got 504 on a loaded machine. The
query threads used ten times the CPU time.

**Cause.** A calibration of up to 50,000 rows is not paced, and nothing limits the calibrations across collections. Before that limit, such
collections stayed untrained.

**Fix.** The controller runs the trial searches of one collection at a time. In the reproduction, 25 of 305 searches got 504 before, and none of 1,059 after; one run each,
on three cores of a loaded machine.

**Cost.** A job's calibration waits for its turns. The calibrations are still not paced: the query threads used 69 CPU seconds in 50 s, against 76 before.

**Test.** `CalibrationTurnTest`, which fails without the turns.
