# Calibrations of many small collections make searches time out

**Found by** an independent model-run test of [the limit on untrained tails](bug-untrained-tails-exceed-budget.md).

**Symptom.** With 70 small collections under updates and two threads per node, 4 to 16% of a lone client's searches got 504 on a loaded machine. The
query threads used ten times the CPU time.

**Cause.** A calibration of up to 50,000 rows is not paced, and nothing limits the calibrations across collections. Before that limit, such
collections stayed untrained.

**State.** Open, not attempted. The limit stays, since tails without one can exhaust the memory of every node.

**Test.** `tests/known_bugs/storage/early_trainings_make_searches_time_out.py`, expected to fail. It may pass on an idle machine.
