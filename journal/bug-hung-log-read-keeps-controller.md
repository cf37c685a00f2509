# A controller whose read of a log hangs does not resign

**Found by** an independent model-run test of the fix for nodes that cannot follow a log.

**Symptom.** The controller restarts, and a read of one log file blocks instead of failing. That collection gets no job, flush or repair. The node's
`/readyz` is 503.

**Cause.** A node reports a log only if a task needs it or its load has failed. A controller without the log sends no task.

**State.** Open, not attempted. A time limit on the load could report it, but must exceed the load of the largest checkpoint.

**Test.** `tests/known_bugs/test_hung_read.py`, expected to fail.
