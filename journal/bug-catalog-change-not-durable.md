# Creations and drops are acknowledged before they survive a loss of etcd

**Found by** an independent model-run test; the returning drop was known from [docs/guarantees.md](../docs/guarantees.md).

**Symptom.** If syncing `catalog` takes 4.5 s and etcd is then emptied, an acknowledged collection gets 404, or a dropped one is listed again and
fails `/readyz` on every node. A drop also returns if only the three of five nodes that missed it start again.

**Cause.** `WaitForTwoCopies` gives up after 1 s and discards its result, and a log is deleted before the catalog with its drop is saved. Two copies
need not intersect the majority that later confirms the catalog.

**Fix.** A change is acknowledged once half of the nodes that were not removed, rounded up and at least two, have it in their files. That is the smallest
count that intersects every majority. The request carries the change itself, so neither a failed save nor a node that read an already emptied etcd counts; the
old call confirmed both. A repeated `DELETE` gets its 404 only once the drops are durable, since clients take that for success. A new log starts only after the
same count has saved its entry, so no write is acknowledged to a collection whose `PUT` got 503. A node deletes a dropped log after saving the drop, or when the save
finds the disk full; segments go at once.

**Rejected.** A full majority would refuse creations with two of four nodes down, which are safe. Withholding an unsaved drop from the view would list the
collection on a node with a slow disk after the drop was acknowledged.

**Cost.** With more than half of the nodes gone and not removed, creations and drops get 503 until `sivf node remove`, which needs at most all live nodes. They
also wait for slow disks now. A drop on disks that stay full after it applies, but gets 503.

**The same mistake elsewhere.** All live nodes sufficed to confirm the catalog unless they had seen a loss. Two of five that had missed a creation so answered 404 after a
rollback. They now suffice only if the node has seen a majority live since etcd's last interruption, after the restored leases have expired. Otherwise, with half of the nodes
gone, listings and unknown names get 503 until those are removed. `CatalogRecoveryTest.MinorityTrustsOnlyAStoreThatItHasFollowed` shows both sides.

Counting all members was itself a bug. [A later fix](bug-catalog-quorum-membership.md) counts only the voters.

**Limit.** Nodes of `0695b4c` still confirm a failed save, and nodes of 0.1.0 count while they are live.

**Tests.** `ClusterDirectoryTest.AcknowledgesNoChangeThatOnlyOneNodeHasSaved`; in `CatalogRecoveryTest`, `KeepsTheLogAndAcknowledgesNoDropThatIsNotSaved` and
`RefusesChangesThatAMajorityWouldMissUntilNodesAreRemoved`. `DropDeletesTheLogOnAFullDisk` guards what worked before.
