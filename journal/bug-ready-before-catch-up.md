# A resumed log replica was ready before it had caught up

Found by an independent model-run test of the log (`readyz_before_paused_replica_catches_up.py`): at its first `/readyz` 200, a replica
that had been paused had 564 of 327,680,000 bytes on disk.

**Cause.** A process applied one read index, at its start. The periodic check obtained a read index, but did not wait for its entries.

**Fix.** After a gap in these checks or a suspension, the replica is ready once it has synced and applied the next read index. That index is
fixed, so continuous writes do not postpone readiness.

**Test.** `LogReadinessTest.ResumedReplicaIsCaughtUpOnlyOnceItHasSynced`.

**Not changed.** A node that stores no replica has no periodic check, which would cost one read index per second, node and collection. It
counts in no quorum, and each of its reads waits for a fresh index.

**Cost.** One more read index when a replica starts or is readmitted.
