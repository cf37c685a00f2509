# The catalog's review withholds or discards acknowledged drops

**Found by** an independent model-run test of [the review of foreign catalogs](bug-foreign-catalog-drops-collection.md). Release `0695b4c` passed its scripts.

| Symptom | Cause | Fix |
|---|---|---|
| After etcd is emptied, a node with a drop and one that missed it cannot list the collections. | A drop needed a second copy, which was down. | A file names the last process whose copy a cluster accepted. If a peer knew that process before the loss, no clone wrote the file, and one copy suffices. |
| After the removal of the third node, the dropped collection is listed, and no node is ready. | All remaining nodes had responded without the drop, so it was discarded. | The same. In addition, once any node is removed, only a log that still serves leads to that conclusion. |
| After a rollback of etcd, running nodes wait for nodes that were removed. | A node reported a loss to others only after its own admission, so none did. | A running node reports it at once. |

**Rejected.** Considering only removals that the file lacks would not suffice, since an admitted node merges them while it withholds its drops.

**Cost.** Two running nodes of a clone confirm each other's drops if their etcd is exchanged for the original's, and no live node refutes them.

**Limit.** If the node with the drop had restarted while its peer was down, nothing tells it from a clone. It then waits for the second copy or for `trust-catalog`.

**Tests.** In `CatalogRecoveryTest`: `OneNodeRestoresADropThatItsOnlyPeerMissed`, `RemovalOfTheSecondCopyDiscardsNoDrop`, `RunningNodesRestoreAStoreThatListsOnlyRemovedNodes`.
