# Full or failing disks make every node unready

**Found by** an independent model-run test of the storage fixes. `0695b4c` passes both scripts: these are side effects of
[excluding unwritable replicas](bug-unwritable-replica-counts.md) and of [replacing failing disks](bug-failing-disk-is-never-replaced.md).

**Symptom.** With 24 collections and three full disks, `/readyz` is 503 on all nodes within 8 s, while all reads succeed. So it is on all five nodes
after the syncs of two have failed for the repair delay.

**Cause, by reading.** A small append still fits into a log file's last block, so each log can commit the exclusion of a different node. With failing
syncs, repair starts replacements that cannot commit, and the healthy destinations stay members that do not count.

**Fix.** The leader tells its replicas whether a quorum has disks that are neither full nor failing. Without one, it excludes no replica for its disk, and a
node that has been caught up and still obtains read indexes stays ready even if it does not count. `sivf ready` fails on all those replicas instead. With
such a quorum, a replica whose disk is full is unready even before a write fails, because the next stop would end the writes.

**Cost.** One optional field. While a log lacks two writable disks, only `/readyz?for=restart` says whether a machine may be stopped.

**Tests.** `DiskSpaceTest.FullDiskFailsReadinessOnlyWhileOthersHaveSpace`, `FailingDisksTest.HealthyNodesStayReadyBesideAReplacementThatCannotCommit`.
