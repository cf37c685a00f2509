# A moved log starts again as a second, empty log after etcd is emptied

**Found by** an independent model-run test of the log.

**Symptom.** Two initial replicas are drained and given empty disks, etcd is emptied, and those two start before the three intact replicas. Gets then
return 200 with different rows on different nodes.

**Cause.** A node restores a log's record in etcd only if it has read that log, and once the name exists no other node writes it. A candidate takes
the missing record for a new log.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/log/moved_log_restarts_empty_after_etcd_loss.py`, expected to fail.
