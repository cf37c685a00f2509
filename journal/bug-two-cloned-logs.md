# Two directories of a clone confirmed each other's log

**Symptom.** A running cluster is copied, and both take writes. Two nodes of the original then start with the clone's directories. They elect a leader and
serve the clone's rows if the third replica is empty, had missed the writes, is down and excluded in the clone, or has not marked its last write as committed.

**Cause.** The clone's history merely extends the one in etcd's record. An epoch that etcd lacked counted as a rollback of etcd once any peer had it, even
a peer whose own files awaited confirmation.

**Fix.**

- If etcd's record has an earlier epoch, unconfirmed files need a response of every replica, none with lost data. Without a response of etcd, they wait.
- The record's [witness](bug-two-rolled-back-replicas.md) is part of its history. So each write of the original is in etcd or on all three replicas, and contradicts the clone.
- A replica syncs its stable index 1.5 to 3 s after the last write. Before, only the next write recorded it.

**Failed attempt.** The first version also waited if the third replica had conflicting *uncommitted* entries. Seed 77 of the log simulation then never recovered:
a deposed leader had such entries, etcd lost its successor's epoch, and all nodes restarted. That is one loss, and must serve.

**What remains.** That seed's disks equal those of two clones beside a third replica that stopped before it had recorded any commit since the copy: one batch of
writes, within 3 s. Only a further sync or a write to etcd before each acknowledgment could tell them apart. It has no test, since a load spike adds a witness and
hides it. An emptied etcd still accepts two clones unless the third replica contradicts them.

**Cost.** One sync per replica when a log becomes idle. If etcd is rolled back across an election and all replicas restart before a leader repairs it, the log waits for a
replica that is down or empty, even an excluded one. `sivf node recover` ends that wait.

**Tests.** `FileReviewTest.TwoClonedDisks*`, `WitnessContradictsTwoClonedDisksBesideAStaleReplica` and `ServesBesideAStaleReplicaAfterARollbackOfTheStore`.
