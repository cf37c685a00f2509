# A fault of a separate log disk went unnoticed

**Found by** an independent model-run test of the core.

**Symptom.** With `logs/` on its own file system, a follower whose syncs hung stayed ready for 25 s, so the next planned restart stopped writes. A
controller with a read-only `logs/` kept its role, and ran no job.

**Cause.** `DiskMonitor` probed only the data directory.

**Fix.** It also probes `logs/` if that is on another file system.

**Cost.** One sync per second on that disk.

**Test.** `test_unwritable_log_disk_counts_as_stalled`.
