# After a disk was briefly full, the leader's failure stops the collection

**Found by** an independent model-run test of the storage fixes. `0695b4c` passes the script.

**Symptom.** A follower's disk is full for 6 s, the leader is killed, and the disk is freed. The two healthy replicas refuse reads and writes. No row is lost.

**Cause.** [An unwritable replica is now excluded](bug-unwritable-replica-counts.md), and only the other two together can admit it again.

**Partial fix.** The replica continues in its [reserve file](bug-jobs-and-repair-fill-disks.md), so it is excluded only after up to 4 MiB of further
entries, and it is unready from the start. The original script passes.

**Still open** after more writes than that. It is then the wait for [an excluded replica's pair](bug-two-running-replicas-do-not-serve.md). Never excluding
a full replica would bring back the worse bug, that a restart of the leader stops the writes. Solving both needs a replica that votes from reserved space
without storing entries, or a revocation through etcd. Neither was attempted.

**Test.** `test_full_disks.py` covers the reserve file.
