# One flipped bit in etcd makes nodes delete a live collection

**Known from** [etcd-member-recovery.md](etcd-member-recovery.md), and reproduced by an independent model-run test.

**Symptom.** One bit of a range of dropped IDs flips in one member's database. Each node that reads from that member deletes the live collection's log
and segments, and answers 404 while `/readyz` is 200.

**Cause.** Values in etcd have no checksum, the members' hashes are not compared, and one value authorizes the deletion.

**State.** Open. The same flaw in tombstones is fixed (`NoFlippedBitInTheStoreDropsALiveCollection`). A checksum for the ranges was written, but never
compiled or merged.

**Test.** `tests/known_bugs/known/k07_flipped_etcd_bit_deletes_collection.py`, expected to fail.
