# A node that restarts on a full disk never removes its garbage

**Found by** an independent model-run test of storage.

**Symptom.** Import parts fill a disk, the node restarts, and the import is cancelled. 45 s later the node keeps all 31 parts, and `/readyz` is 503.

**Cause.** As found, garbage collection needed a caught-up log replica, which needs disk space.

**Fix.** Since [another fix](bug-unwritable-replica-counts.md), garbage collection needs only an applied read index; the original script then
passed in both of two runs. With the [disk reserve](bug-jobs-and-repair-fill-disks.md), parts cannot fill a disk, so that script now stops in its setup.

**Test.** `DiskSpaceTest.NodeThatRestartsOnAFullDiskRemovesCancelledParts`, which takes the remaining space away after the upload.
