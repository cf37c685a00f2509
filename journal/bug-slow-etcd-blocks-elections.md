# With syncs of 1 s on etcd's disks, a log elects no leader

**Found by** an independent model-run test of external assumptions.

**Symptom.** After the log's leader is killed, no upsert succeeds for the 41 s observed, while etcd keeps its quorum and commits 7 to 9 claims of an
epoch.

**Cause.** A claim has a timeout of 1 s, and a write to etcd takes 2 to 4 s. A claim that commits later is discarded, and its retry and hedged copies
make etcd sync again.

**Fix.** A log's timeout for etcd follows the duration of its calls, from 1 s to 4 s. A claim carries a `claim_id`, made of the process's
random incarnation ID and the epoch. A candidate whose write failed, and which then reads its own unused claim, continues with that epoch, so a
write may take any time. The node ID would not do, because two processes of one node must not share an epoch. A candidate that reads another's
unused claim instead waits twice as long as its own write took, since a later claim would depose the winner.

**Cost.** One optional field in etcd's record. A read of etcd must still succeed within the 3 s of one attempt now and then.

**Test.** `LogSlownessTest.ElectsALeaderWhileTheStoreIsSlow`.
