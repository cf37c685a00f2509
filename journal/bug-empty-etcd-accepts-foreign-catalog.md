# An empty etcd accepted the collections of another cluster

**Symptom.** A directory of another cluster added its collections to a new cluster, or to an emptied etcd if it started first. Two such directories added them to any cluster.

**Cause.** Nothing named the cluster. [An ID had been rejected](foreign-catalog-files.md) because empty nodes on an emptied etcd would draw another, and lock the old disks out.

**Fix.** The controller draws the ID once the catalog is confirmed, and each registration carries the ID of its directory. [The rules](catalog-rules.md#foreign-directories) answer that objection:
an ID binds only a file or an etcd with a collection or a drop, and empty nodes neither draw one nor answer 404 while a registered node has one.

**Rejected.** Restoring the first directory at once, and undoing that when others outvote it, would serve foreign collections meanwhile. Requiring a majority of the directory's own voters would keep
the last intact disk from being recovered.

**Cost.** A node restores an emptied etcd only once a second one has registered. If three empty nodes start first and create a collection, each old node needs `trust-catalog`; the two catalogs merged by themselves before.

**Remainders.** Neither deletes anything. If the cluster's own nodes start later, they wait and name both IDs.

| Case | Equal to |
|---|---|
| A foreign directory and an empty node start first on an empty etcd | The last intact disk beside a replaced one |
| Two foreign directories start on an etcd without collections | A cluster that returns after empty nodes have started first |

A clone has the same ID, and is still left to the confirmation of each change.

**Tests.** In `CatalogRecoveryTest`: `NewClusterAcceptsNoDirectoryOfAnotherOne`, `EmptiedStoreAcceptsNoDirectoryOfAnotherCluster`, `TwoNodesOfAnotherClusterAddNoCollection`,
`ClusterReturnsAfterEmptyNodesHaveStartedFirst`, `EmptyNodesAwaitARegisteredDirectoryOfACluster`. `ForeignDirectoryBesideEmptyOnesAddsNoCollection` is expected to fail.

## A second fix, which was undone

`2f5b3f29` let an etcd without an ID accept a directory only beside a second one of its cluster. That refused a leftover volume in a new cluster.
But such a volume equals the last intact disk, so the documented forced recovery from one directory then needed `trust-catalog`. Five tests had to write that file, and an earlier reproduction of a data loss no longer ran.
The bug deletes nothing, while the fix added a step to a released recovery procedure, and still accepted two foreign directories.

| Also rejected | Reason |
|---|---|
| A configured cluster ID | It protects nobody by default. |
| Compare the etcd endpoints, or the CA, with those in the directory | A new cluster in the same namespace has the same endpoints, and a recovery may use new ones. |

**No rule refuses two directories.** An etcd that is emptied while its nodes are stopped is one loss, so any two of those nodes must restore the catalog without an operator, also beside new, empty nodes.
Calling that etcd and those nodes a new cluster changes no byte of any disk or message.

An independent model-run review found no rule that refutes this: it would need an input that the two cases do not share, which only the operator can give, as a configured ID or as consent after each loss of etcd.
For a single directory a fix exists, `2f5b3f29`, so that case is open by a choice of cost and not by impossibility.
