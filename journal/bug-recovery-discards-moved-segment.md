# `sivf node recover` discarded a segment that a running node held

**Symptom.** Entries that a forced recovery gave up had copied a segment to another node. The command asked only the earlier holders, and discarded its rows.

**Cause.** The recovered manifest does not name that node. Its garbage collector also removed the copy within seconds, so a wider search alone would lose the race.

**Fix.** If the holders lack a file, the command asks every worker. Those with a copy replace the holders, in the entry that discards the other segments; repair then
restores the replication factor. Keeping the old holders was rejected, since repair might trim the only real copy as a surplus. For 10 minutes after a restart of the
log, or after its own start if the log ever had one, a worker keeps its copies of listed segments.

**What remains.** If the lost entries had merged a segment or replaced its bitmap, and the old files are deleted, the new files belong to no surviving manifest. [Spare checkpoints](spare-checkpoints.md) later closed that.

**Cost.** In those 10 minutes, a move frees no space.

**Test.** `OperationsTest.RecoveryAdoptsSegmentsThatTheLostEntriesHadMoved`.
