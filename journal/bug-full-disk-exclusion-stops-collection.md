# After a disk was briefly full, the leader's failure stops the collection

**Found by** an independent model-run test of the storage fixes. `0695b4c` passes the script.

**Symptom.** A follower's disk is full for 6 s, the leader is killed, and the disk is freed. The two healthy replicas refuse reads and writes. No row is lost.

**Cause.** [An unwritable replica is now excluded](bug-unwritable-replica-counts.md), and only the other two together can admit it again.

**State.** Open; no fix was attempted yet. It is a new trigger of the wait for an excluded replica's pair.

**Test.** `tests/known_bugs/storage/full_disk_exclusion_stops_collection.py`.
