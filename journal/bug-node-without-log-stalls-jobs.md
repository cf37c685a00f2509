# A node that cannot follow a log stalls its jobs

**Found by** an independent model-run test of the core.

**Symptom.** A compaction of 100 rows is unfinished after 45 s if one worker can call only etcd, or if a worker or the controller cannot open a log
file.

**Cause.** The node answers pings, so it keeps its role and receives tasks. Each waits for log entries until its timeout.

**State.** Open. No fix was attempted. The ping could report the logs that a node does not follow.

**Test.** `tests/known_bugs/history/worker_without_outgoing_calls_stops_jobs.py`, expected to fail. So is
`known/node_without_loaded_log_stops_maintenance.py`.
