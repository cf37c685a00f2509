# A drain does not wait for a backup that predates a node's start

**Found by** an independent model-run test of recorded histories.

**Symptom.** Through a node that was added after a backup began, `sivf node remove` reports that the node holds no data. Once it is stopped, the backup's
parts are unreadable. The same happens if the other holder has restarted after a training. The collection loses no rows.

**Cause.** `CountPinnedSegments` reads pins that exist only in memory, and takes any live, active holder to have the file.

**Fix.** While a backup is open, the coordinator asks the drained node which segments it has both pinned and on disk, and subtracts those that a live,
active worker reports for the same backup. If the drained node does not answer, each backup counts as one segment.

**Rejected.** Counting every segment that the drained node has pinned needs one call, but makes each drain wait for each backup.

**Cost.** One call per worker and poll while the node has pinned segments. A node of an earlier release reports none, so its drain waits for all backups.

**Test.** `CheckpointedBackupTest.DrainWaitsIfTheOtherHoldersHaveLostTheirPins`.

`CheckpointedBackupTest` later needed more upserts to reach its precondition, a checkpoint without pins. An independent model-run check found it as strict.
