# A restarted node never catches up when several checkpoints share its link

**Found by** an independent model-run test of the log.

**Symptom.** With 8 collections of 37 MB at 50 Mbit/s, none was ready after 95 s and 589 MB. The same bytes in 2 collections took 48 s.

**Cause.** All logs fetch at once, a chunk has a fixed timeout of 3 s, and one late chunk discards the whole transfer.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/log/restarted_node_never_catches_up_on_busy_link.py`, expected to fail.
