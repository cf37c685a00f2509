# A node that cannot follow a log stalls its jobs

**Found by** an independent model-run test of the core.

**Symptom.** A compaction of 100 rows is unfinished after 45 s if one worker can call only etcd, or if a worker or the controller cannot open a log
file.

**Cause.** The node answers pings, so it keeps its role and receives tasks. Each waits for log entries until its timeout.

**Fix.** The response to a ping lists the logs that the node has failed to load, or of which it lacks an entry that a task needed, each with its applied
index. After 10 responses with the same index, below the controller's own, the node is absent for that collection: its tasks fail over, and repair follows
after the usual delay. As for a [stalled disk](stalled-disks.md), that counts only while fewer than half of the nodes are affected. A controller with a
stalled log resigns if another candidate reports no lag.

| Rejected by reading | Reason |
|---|---|
| The node is absent for all collections | One damaged file would move all its data, and stop the flushes of intact collections that need every worker. |
| The controller resigns whenever its claim fails | A log without a quorum would pass the role around forever, and each change restarts all jobs. |

**Cost.** One optional field in `Ping`. The first task still waits about 10 s. A node whose download of a checkpoint exceeds 10 s plus the repair delay
loses its segments of that collection to repair.

Candidates that each lack another log [take turns](bug-no-candidate-has-all-logs.md).

**Tests.** `StalledLogTest`; the two `AvoidsWorker` tests and `ControllerThatCannotLoadALogResigns` fail without the fix. `worker_without_outgoing_calls_stops_jobs.py` and both
cases of `node_without_loaded_log_stops_maintenance.py` pass.
