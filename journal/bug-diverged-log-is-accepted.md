# The log of a clone replaced or joined the original's

**Known from** [foreign-catalog-files.md](foreign-catalog-files.md), and reproduced by an independent model-run test (`k04_foreign_directory_is_accepted.py`,
cases `diverged_log`, `equal_epoch` and `higher_epoch`). [The catalog's cases](bug-foreign-directory-is-accepted.md) have another cause.

**Symptom.** One directory of a clone made all nodes lose acknowledged rows, made one follower serve the clone's rows, or stopped the collection.

**Cause.** Entries matched by epoch and index alone, and a checkpoint replaced stable entries unchecked.

**Fix.** Configurations list their last 32 epochs with a random number each. A node loads its files only after etcd or its peers have confirmed their
history, and running nodes ignore peers that contradict their committed entries. [docs/log.md](../docs/log.md#diverged-histories) has the rules.

| Option | Verdict, by reasoning |
|---|---|
| A cluster ID | Clones share it. |
| Compare only between replicas | It misses a clone of an idle log, which is a mere extension, and a last write that no disk yet marks as committed. etcd knows that the clone's epoch was never claimed. |
| Let etcd alone decide | etcd may be emptied, rolled back or itself of a clone. |
| Check after the load | The state machine has then applied the clone's entries, such as a drop, and cannot be reset. |
| Set a mere extension aside at once | It looks like the only intact replica beside a rolled-back disk and etcd, so the node waits. |

**Remaining.** A divergence more than 32 elections ago is [noticed only after the load](bug-clone-outlasts-lineage.md).
One in equal epochs that older releases led can pass. Nodes of older releases check nothing. A
clone's directory is loaded if nothing contradicts it and a second replica is of the clone too, or empty; a [later fix](bug-two-cloned-logs.md) limits that to an emptied etcd.

**Tests.** `FileReviewTest`. Two existing tests changed. `ResumedReplicaIsCaughtUpOnlyOnceItHasSynced` leaves the restarted node its link to etcd, which holds no
entries. `ReplacesEveryReplicaUnderLoad` adds the lineage's size to its limit of 100 stored bytes.

**Cost.** One read of etcd per log at a start, and about 10 bytes per epoch in each configuration. A node that reaches neither etcd nor a replica does not load the log.
