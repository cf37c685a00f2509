# An unreadable log file blocks its node for good

**Found by** an independent model-run test of the log.

**Symptom.** Reads of one log file return `EIO`, and the node restarts. After 40 s with a repair delay of 3 s it is unready and nothing is rebuilt,
although two replicas are intact and a fourth node is spare.

**Cause.** The load is retried forever instead of treating the error as corruption. The node keeps its lease, so `RepairLog` never replaces it.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/log/unreadable_log_file_blocks_node.py`, expected to fail.
