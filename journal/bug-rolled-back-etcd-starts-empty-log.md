# Two empty replicas start an empty log after a rollback of etcd

**Known from** [catalog-copies.md](catalog-copies.md), and reproduced by an independent model-run test.

**Symptom.** etcd is rolled back to before a collection's first election, and two empty replicas start before the intact one. A get returns 200
without the 10 acknowledged rows. These are three losses, beyond the fault model.

**Cause.** `Candidate::TryBootstrap` cannot distinguish this state from a creation with one node down.

**Fix.** An earlier analysis called the two states indistinguishable. They differ in the replicas' directories: in a creation, those existed when the entry was
written, so they would remember an election. Each `catalog` file now has a random ID, and an entry lists those of its initial replicas. A replica with another
ID starts the log only once all nodes have responded that it never served them.

**Rejected.** Forbidding that replica to start the log would block an interrupted creation for good.

**Cost.** A creation that was interrupted before its first election waits for all nodes if the replicas that it needs have new directories.

**Limit.** Two directories that are rolled back together with etcd keep their IDs, and remain indistinguishable while every other node is down.

**Tests.** `CatalogRecoveryTest.EmptyReplicasStartNoLogWhoseRecordIsLost`. `InterruptedCreationCompletesOnReplacedDisks` guards what worked before.
