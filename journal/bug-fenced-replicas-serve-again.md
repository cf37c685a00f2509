# Replicas that a forced recovery had fenced served again

**Finder.** A model-run test of replication under faults.

**Symptom.** Two log replicas were cut off, and `sivf node recover` succeeded. The two later acknowledged upserts that were lost, and returned deleted rows, in either of these cases:

- The recovered collection was dropped. No flag was false, and no disk or etcd data was lost.
- etcd was emptied while the other nodes were down or restarting.

**Cause.** The nodes knew only a count of the cluster's recoveries, and only in memory and in etcd. When it rose, a replica read its log's record to learn whether the recovery was its own.
Any successful read passed, also that of a record which the drop had deleted. An absent count was 0, and renewed the lease.

**Fix.** Each recovery raises a [fence](recovery-fences.md) for its collection, which the voters sync and which is never removed. A replica below its fence neither commits, answers nor campaigns.
etcd renews a lease only if it has the key of the fences, and only a node with a majority's confirmation creates that key.

A hypervisor that stops `CLOCK_BOOTTIME` also let a lease outlast the recovery's wait. Leases now count the forward steps of the wall clock too (`LeaseClock`). That helps only once the guest has corrected its wall clock.

**Other reads of an absent key.** The log's record is also read at a bootstrap, which asks the catalog; at the confirmation of a leader, where its absence confirms nothing; and in elections and the review of files.
In the last two, an absent record leaves the decision to the replicas' disks, which is the known issue of two losses of state.

**Cost.** A node syncs one small file per recovery, and after each later start.
After etcd is emptied, the logs need a majority of the voters once, or `sivf node recover --accept-data-loss --nodes-are-stopped`. A forward step of the wall clock by over 7 s can pause a node's replicas for a second.

**Tests.** `RecoveryFenceTest`, `RecoveryLeaseTest` and `LeaseClockTest`. Two existing tests assumed that a lease writes nothing to etcd, and were ported:
`NeedsNoStoreWhileAMajorityResponds` now counts the requests after the first renewal, and also renews without the store; `ProcessReplacedBeforeTheFirstElectionFormsNoQuorum` looks for the log's record instead of any key.

## What remains

If etcd is rolled back to before the recovery, and no voter with the fence runs, the former replicas see exactly a cluster in which three of five nodes are down and nothing was recovered. That one must serve.
`RolledBackStoreRevivesNoPairWhileTheOtherVotersAreDown` is expected to fail. The same follows if etcd is emptied and a majority of the voters lacks the fence, because the operator gave them up or their disks were lost too.
