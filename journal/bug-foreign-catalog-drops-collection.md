# A drop in a clone deletes the original's collection

**Known from** [foreign-catalog-files.md](foreign-catalog-files.md), and reproduced by an independent model-run test. This is the catalog's part of
[the foreign directories](bug-foreign-directory-is-accepted.md).

| Case | Cause | Fix |
|---|---|---|
| A running node of the clone reaches the original's etcd | Only a starting node was reviewed. | Any copy is reviewed before it is written back, unless etcd has this very process's registration. A refused node gives up its lease and its readiness after 5 s. |
| One foreign node starts first on an empty etcd | It wrote its dropped IDs at once, and they applied to collections that others restored later. | It restores collections at once, but drops only after a second node has them or a majority has responded. |
| Two of three nodes are foreign | They were a majority. | A drop is committed to the log first. A node that has read the log without one, and has followed etcd without interruption since, proves that etcd lost no such drop. All live nodes are asked, and the refuted node records that in its file. |
| The same, and all nodes start together | Only a running process could refute the drop. | A rolled-back etcd precedes the files that have its lost drops. So a node whose file lacks its own last registration in etcd restores no drop by itself, unless another node has seen a loss. |
| The same, and the original has not run since the copy | etcd lists no process that the foreign files lack. | They name the clone's process of the third node. That node reports its previous and its present process, and whether etcd listed the previous one. A process of its directory that is later than the previous one, and not the present one, never ran here. |

An earlier analysis called the second and third case unfixable. This entry then said so of the fourth, which an independent model-run test of the catalog refuted.

**Rejected.** Keeping every log that lacks its drop would leak the files on each node that missed a real drop. Withholding the whole copy from an empty etcd would
keep the last intact disk from being recovered.

**Cost.** Each node reads each idle log once after an interruption of etcd. Withholding drops caused [two regressions](bug-catalog-review-withholds-real-drops.md).
After a rollback under stopped nodes, if each node that has a drop starts alone and is restarted before its admission, one of them needs `trust-catalog`.
The last case has the same files as a cluster in which etcd and one node's disk were rolled back together, past a restart of that node and a drop. The other nodes then stay unready
until one is restarted with `trust-catalog`; before, they restored the drop by themselves. The same happens if etcd alone is rolled back past the start of a node's last process, and that process
never saved its file, as on a full disk, and missed a drop. Recording each process before it registers would exclude that, but a node must start on a full disk.

**Limits.** Two foreign nodes still win if etcd is empty, if both were running when their etcd was exchanged, or if the original has not restarted those IDs since the copy
and the nodes that could refute them are not live or ran no process in the clone. The logs' epochs could tell some of these cases apart, and the files could be kept; neither was attempted. An empty etcd also accepts a foreign node's collections; one with the
name of an original renames that, and deletes nothing. While a node of 0.1.0 is left, which can confirm nothing, the first two fixes are off.

**Tests.** In `CatalogRecoveryTest`: `RunningNodeOfACloneChangesNoCollection`, `NodeOfACloneDropsNoCollectionThroughAnEmptyStore`, `MajorityFromACloneDropsNoCollection`,
`CloneDropsNoCollectionWhenAllNodesStartTogether`, `CloneDropsNoCollectionOfAStoppedOriginal`. `OwnDirectoryRefutesNoDropThatItHasMissed` combines random restarts and pauses with a rolled-back
or emptied etcd; it passed with 200 seeds, and fails if the mistake below is put back.
`tests/known_bugs/log/two_foreign_directories_drop_collection.py` starts the foreign nodes first, and is expected to fail.

**Failed attempt.** Commit e0a99ac was the first fix of the last case. It was undone: in an independent model-run test, a rollback of etcd alone then left all three nodes unready for good, because a node's present process
counted as a clone's while that node was still under review. The review now uses the members that its copy had at the start, and exempts the present process and those that etcd lists.
A node also offers no evidence unless its previous process was accepted by a cluster, since a file may copy an older registration from a rolled-back etcd.
