# A series of jobs starved repair and flushes

**Found by** an independent model-run test of storage (`small_imports_starve_repair.py`, `small_imports_starve_flushes.py`).

**Symptom.** With a small import every 1 to 2 s, no segment of a lost node had moved after 60 s, and a tail of 60,000 rows was never flushed.

**Cause.** Each publication locks the tail and all segments, and aborted the background transaction, which started over.

**Fix.** A job may abort a flush or a batch of repairs once. The next attempt is not preemptible, and a job waits for it. The tasks'
own timeouts bound that wait. The attempt after that is preemptible again, so jobs are not starved in turn.

**Rejected.** Locking only overlapping segments does not help with hashed IDs. Always waiting would delay every job that meets a flush.

**Tests.** `MaintenanceProgressTest.FlushFinishesBesideASeriesOfImports` and `RepairFinishesBesideASeriesOfJobs`. Two drafts of the latter used imports, and passed without the fix:
with tiny segments, a simulated repair is shorter than an import.

**Cost.** A job can wait for one flush or one batch of repairs. In one run of each script, the repair took 9 s and the flush 23 s, on a loaded machine.
Merges and rebalancing still yield to every job, and a training still holds up the repair of the segments that it has locked.
