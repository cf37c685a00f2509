# A drop in a clone deletes the original's collection

**Known from** [foreign-catalog-files.md](foreign-catalog-files.md), and reproduced by an independent model-run test. This is the catalog's part of
[the foreign directories](bug-foreign-directory-is-accepted.md).

| Case | Cause | Fix |
|---|---|---|
| A running node of the clone reaches the original's etcd | Only a starting node was reviewed. | Any copy is reviewed before it is written back, unless etcd has this very process's registration. A refused node gives up its lease and its readiness after 5 s. |
| One foreign node starts first on an empty etcd | It wrote its dropped IDs at once, and they applied to collections that others restored later. | It restores collections at once, but drops only after a second node has them or a majority has responded. |
| Two of three nodes are foreign | They were a majority. | A drop is committed to the log first. A node that has read the log without one, and has followed etcd without interruption since, proves that etcd lost no such drop. All live nodes are asked, and the refuted node records that in its file. |
| The same, and all nodes start together | Only a running process could refute the drop. | A rolled-back etcd precedes the files that have its lost drops. So a node whose file lacks its own last registration in etcd restores no drop by itself, unless another node has seen a loss. |

An earlier analysis called the second and third case unfixable. This entry then said so of the fourth, which an independent model-run test of the catalog refuted.

**Rejected.** Keeping every log that lacks its drop would leak the files on each node that missed a real drop. Withholding the whole copy from an empty etcd would
keep the last intact disk from being recovered.

**Cost.** Each node reads each idle log once after an interruption of etcd. Withholding drops caused [two regressions](bug-catalog-review-withholds-real-drops.md).
After a rollback under stopped nodes, if each node that has a drop starts alone and is restarted before its admission, one of them needs `trust-catalog`.

**Limits.** Two foreign nodes still win if etcd is empty, if both were running when their etcd was exchanged, or if the original has not restarted those IDs since the copy
and no running node has the proof. The logs' epochs could tell some of these cases apart, and the files could be kept; neither was attempted. An empty etcd also accepts a foreign node's collections; one with the
name of an original renames that, and deletes nothing. While a node of 0.1.0 is left, which can confirm nothing, the first two fixes are off.

**Tests.** In `CatalogRecoveryTest`: `RunningNodeOfACloneChangesNoCollection`, `NodeOfACloneDropsNoCollectionThroughAnEmptyStore`, `MajorityFromACloneDropsNoCollection`,
`CloneDropsNoCollectionWhenAllNodesStartTogether`.
`test_two_directories_of_a_clone_drop_no_collection` in `tests/known_bugs/test_forks.py` shows a limit, and is expected to fail.

**Failed attempt.** Commit e0a99ac refuted a drop whose copy names a process that both etcd and that node's directory lack, and passed the script of the open case.
It was undone: in an independent model-run test, a rollback of etcd alone then left all three nodes unready for good, because a node's present process
counted as a clone's while that node was still under review.

Commit 695eb75b also exempted the present process and those that etcd lists. It passed the script and 200 simulated histories, but not a variant in which the foreign nodes start first.
It was undone too: in an independent model-run test, a node was killed between its registration and the first save of its file, and after a rollback of etcd alone it refuted a real drop, which
stopped the cluster. That history is within the fault model, and its files equal those of the clone. The files of such a drop now go to [the quarantine](quarantine.md).

## Why no rule closes it

| History | Steps | Required |
|---|---|---|
| A | n0 stops, and etcd is copied. n1 and n2 exclude n0, and drop the collection. All stop, etcd is rolled back to the copy, and all start. | One loss of state, so the acknowledged drop must hold without an operator. |
| B | All stop, and every directory is copied. In the clone, n1 and n2 do as in A. Their directories then start with the original's etcd and n0. | The collection must stay. |

B can use the very directories of A: the only difference is that two more directories exist somewhere, which no process reads. So every rule gives both the same outcome.

That includes the logs' epochs, which were the untried idea. In both histories, n0's log is a prefix of the one that ended in the drop. Epochs differ only if the original has held an election since the copy,
and the drop would have to carry its log position, whereas dropped IDs are stored as ranges precisely to keep nothing per drop. The clone's n0 may also have run, as in the open test. That is what both undone commits
tested for, and it equals A with a kill of n0 between its registration and the save of its file.

An independent model-run review confirmed that no rule tells A from B, so the 404 stays unless A may await an operator, but found that the final loss of the rows does not follow.
**Left to try:** both histories differ from an ordinary missed drop in that etcd itself lacked the drop, so a node could keep the quarantine entry of such a drop until an operator deletes it, instead of for 7 days or until the disk fills.
