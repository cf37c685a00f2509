# Deleting rows frees no space while one holder's disk is full

**Found by** an independent model-run test of the [disk reserve](bug-jobs-and-repair-fill-disks.md). 0695b4c has it too.

**Symptom.** With one of three disks full, all 6 segments remain 75 s after every row was deleted. A full compaction removes them.

**Cause.** Only an urgent fold avoids a full holder. An ordinary one fails, because that holder cannot store the bitmap, so no rewrite becomes due.

**State.** Open. No fix was attempted. A fold could become urgent after such a failure.

**Test.** `tests/known_bugs/storage/deletes_never_free_one_full_disk.py`, expected to fail.
