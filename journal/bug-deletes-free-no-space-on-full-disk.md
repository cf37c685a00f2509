# Deleting rows frees no space while one holder's disk is full

**Found by** an independent model-run test of the [disk reserve](bug-jobs-and-repair-fill-disks.md). 0695b4c has it too.

**Symptom.** With one of three disks full, all 6 segments remain 75 s after every row was deleted. A full compaction removes them.

**Cause.** Only an urgent fold avoids a full holder. An ordinary one fails, because that holder cannot store the bitmap, so no rewrite becomes due.

**Fix.** After folds have failed with `ResourceExhausted` for 10 s, `ChangeFolder` folds one segment at a time, in round robin, without the full holder. A
segment without a live row is removed at once, and needs no copy. Without `auto_compaction` no rewrite would follow, so the holders then stay.

Making the whole fold urgent was rejected by reading: it would copy every segment of that holder in one transaction, also the empty ones, into the other
disks' reserves, and after a failure of any length.

A fold of all segments now waits 4 s after such a failure. By reading, the activity's backoff had no effect: the failed transaction still locked the segments
at the next call, which therefore succeeded with no input and reset the delay.

**Cost.** A disk that stays full loses its copies of the segments with new deletions. If no other worker can take one, `replication_factor` 3 runs with two
copies until repair finds space.

**Limit.** A segment with live rows still waits if fewer than two workers can hold it.

**Tests.** `DiskSpaceTest.DeletingAllRowsRemovesTheSegmentsBesideAFullDisk` and `DeletedRowsAreDroppedBesideAFullDisk` fail without the fix.
`deletes_never_free_one_full_disk.py` passes, also with `--compact` and `--control`.

An independent model-run test measured 11 s for the drain of a full node, against 0 s before the fix. It also found
[a case with two full disks](bug-empty-segment-stays-on-full-disks.md).
