# A stale read of etcd could confirm a deposed leader

**Symptom.** None on real processes. etcd 3.4.23 can answer a linearizable read from an old state after a pause (etcd issue 20418). In the simulation, a replica with an
empty disk then recovered from a deposed leader, and the two served without an acknowledged entry.

**Cause.** The confirmation of a leader, the start of a new log and the review of files each trusted one read of the log's record.

**Fix.** These reads are transactions that go through etcd's Raft log. The leader's check every 2 s and a candidate's read stay plain: the first is a hint, and a
compare-and-swap follows the second.

**Cost.** One sync of etcd per log and replica at a start. Idle logs and elections pay nothing.

**Test.** `ReplicatedLogTest.StaleReadOfTheStoreConfirmsNoDeposedLeader`.
