# With `replication_factor` equal to the worker count, one full disk stops folds and then writes

**Found by** an independent model-run test of storage.

**Symptom.** With three live nodes, `replication_factor` 3 and one full disk, writes get 429 after 16 million deletes, for the whole 45 s observed.

**Cause.** The urgent fold needs `replication_factor` successful holders, although the commit accepts two.

**Fix.** Urgent folds and flushes leave out a destination that reports a full disk, if it had failed just before, which means that no other worker
could replace it, and two copies remain. An overdue import record needs two copies too. A build avoids a holder that has just failed. A flush marks its
commit with `allows_fewer_holders` once all nodes have state version 2; without that, the tail would grow to its limit.

**Cost.** Such segments have two copies until repair finds space. Such record files keep two.

**Test.** `DiskSpaceTest.FoldsAndFlushesLeaveOutTheOnlyFullDisk`.
