# A drop in a clone deletes the original's collection

**Known from** [foreign-catalog-files.md](foreign-catalog-files.md), and reproduced by an independent model-run test. This is the catalog's part of
[the foreign directories](bug-foreign-directory-is-accepted.md).

| Case | Cause | Fix |
|---|---|---|
| A running node of the clone reaches the original's etcd | Only a starting node was reviewed. | Any copy is reviewed before it is written back, unless etcd has this very process's registration. A refused node gives up its lease and its readiness after 5 s. |
| One foreign node starts first on an empty etcd | It wrote its dropped IDs at once, and they applied to collections that others restored later. | It restores collections at once, but drops only after a second node has them or a majority has responded. |
| Two of three nodes are foreign | They were a majority. | A drop is committed to the log first. A node that has read the log without one, and has followed etcd without interruption since, proves that etcd lost no such drop. All live nodes are asked, and the refuted node records that in its file. |
| The same, and all nodes start together | Only a running process could refute the drop. | A rolled-back etcd precedes the files that have its lost drops. So a node whose file lacks its own last registration in etcd restores no drop by itself, unless another node has seen a loss. |
| The same, and the original has not run since the copy | etcd had no registration that the foreign files lacked. | The foreign files name the clone's process of the third node. That node reports its previous process if its directory and etcd agreed on it. A file that names a later one has its drop refuted, and records that. |

An earlier analysis called the second and third case unfixable. This entry then said so of the fourth, which an independent model-run test of the catalog refuted.

**Rejected.** Keeping every log that lacks its drop would leak the files on each node that missed a real drop. Withholding the whole copy from an empty etcd would
keep the last intact disk from being recovered.

**Cost.** Each node reads each idle log once after an interruption of etcd. Withholding drops caused [two regressions](bug-catalog-review-withholds-real-drops.md).
After a rollback under stopped nodes, if each node that has a drop starts alone and is restarted before its admission, one of them needs `trust-catalog`.
So does one node if etcd and another node's directory are rolled back together, to before both a restart of that node and a drop: these two losses leave the same bytes as the fifth case.
The same holds if only etcd is rolled back, and that node's last process registered but never saved its catalog.

**Limits.** Two foreign nodes still win if etcd is empty, if both were running when their etcd was exchanged, or if the original has not restarted those IDs since the copy
and no responding node has either proof. If the clone never ran the third node, no proof exists: the bytes are those of one cluster that dropped the collection while that node was down
and then had its etcd rolled back, where the drop must stay. That includes the logs' epochs, and the foreign directories have deleted the log anyway. Keeping the files of a restored drop was not attempted. An empty etcd also accepts a foreign node's collections; one with the
name of an original renames that, and deletes nothing. While a node of 0.1.0 is left, which can confirm nothing, the first two fixes are off.

**Tests.** In `CatalogRecoveryTest`: `RunningNodeOfACloneChangesNoCollection`, `NodeOfACloneDropsNoCollectionThroughAnEmptyStore`, `MajorityFromACloneDropsNoCollection`,
`CloneDropsNoCollectionWhenAllNodesStartTogether`, `CloneDropsNoCollectionOfAStoppedOriginal`. `RestartedNodeRefutesNoDropThatItHasMissed` checks that a rollback of etcd alone needs no operator.
`tests/known_bugs/log/partial_clone_drops_collection.py`, expected to fail.
