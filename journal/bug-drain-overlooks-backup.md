# A drain does not wait for a backup that predates a node's start

**Found by** an independent model-run test of recorded histories.

**Symptom.** Through a node that was added after a backup began, `sivf node remove` reports that the node holds no data. Once it is stopped, the backup's
parts are unreadable. The same happens if the other holder has restarted after a training. The collection loses no rows.

**Cause.** `CountPinnedSegments` reads pins that exist only in memory, and takes any live, active holder to have the file.

**State.** Open. No fix was attempted yet. The drained node could count every segment that it has pinned.

**Test.** `tests/known_bugs/history/removal_through_new_node_breaks_backup.py`, expected to fail.
