# A slow log replica was admitted after each of its writes

**Found by** a model-run test of replication, as a lead: with one follower's syncs at 7 s, a restart of the leader stopped writes for 20 s.

**Cause.** The leader judged only the [pending write](bug-hung-replica-is-never-excluded.md). It excluded the follower after 5 s, and admitted it when that write ended, 2 s later.
The admission was another slow write, so this repeated even in an idle log. While the follower counted, the election after a restart needed several of its syncs.

**Fix.** A replica that does not count reports the duration of its last write too, if that was at least 5 s. It repeats an empty write until one is quicker.

**Cost.** The log needs both other replicas for as long as that disk is so slow, as with one that hangs. Before, it could lose one of them for five of every seven seconds, and then took 7 s per write.

**Test.** `LogSlownessTest.SlowReplicaStaysExcludedUntilOneWriteIsQuick`.
