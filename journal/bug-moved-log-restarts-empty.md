# A moved log starts again as a second, empty log after etcd is emptied

**Found by** an independent model-run test of the log.

**Symptom.** Two initial replicas are drained and given empty disks, etcd is emptied, and those two start before the three intact replicas. Gets then
return 200 with different rows on different nodes.

**Cause.** A node restores a log's record in etcd only if it has read that log, and once the name exists no other node writes it. A candidate takes
the missing record for a new log.

**Fix.** A missing record no longer suffices: `Catalog::ConfirmLogIsNew` asks other nodes whether the log has served them, and a replica with a
[newer directory](bug-rolled-back-etcd-starts-empty-log.md) asks all of them. For entries of older releases, which name no directories, it asks a majority.

**Failed attempt.** With only that, the script still failed. Nobody restores another node's registration, so the two empty nodes and the new one took themselves
for the whole cluster. The same mistake let them confirm the catalog's completeness. Each response now lists the members that etcd lacks, and the caller counts them.

**Cost.** Each replica of a new log makes one more round of calls before the first election.

**Test.** `CatalogRecoveryTest.EmptyNodesCountTheMembersThatTheStoreHasLost`.
