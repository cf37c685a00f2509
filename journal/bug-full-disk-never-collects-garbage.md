# A node that restarts on a full disk never removes its garbage

**Found by** an independent model-run test of storage.

**Symptom.** Import parts fill a disk, the node restarts, and the import is cancelled. 45 s later the node keeps all 31 parts, and `/readyz` is 503.

**Cause.** As found, garbage collection needed a caught-up log replica, which needs disk space.

**State.** Open. Since [another fix](bug-unwritable-replica-counts.md), garbage collection needs only an applied read index. No fix was attempted
yet for this case itself.

**Test.** `tests/known_bugs/storage/full_disk_never_collects_garbage.py`, expected to fail.
