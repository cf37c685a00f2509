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
`ClusterReturnsAfterEmptyNodesHaveStartedFirst`, `EmptyNodesAwaitARegisteredDirectoryOfACluster`.

## Second fix: a single directory

The first remainder takes one mistake, such as a leftover volume in a new cluster. It equals the last intact disk, but that history has lost three states: etcd and two disks.
It needs an operator in any case, since one replica serves no log without `sivf node recover`. So the earlier objection was wrong: waiting costs a step, not the data.

**Fix.** An etcd without an ID accepts a directory only if a second node has registered with its ID, or if a node's own file names the process that saved it. Empty nodes no longer count.
The second condition covers the first collection of a cluster: nodes that have not saved it have no ID yet, and one loss of etcd must not need an operator.

| Rejected | Reason |
|---|---|
| A configured cluster ID | It protects nobody by default. |
| Compare the etcd endpoints, or the CA, with those in the directory | A new cluster in the same namespace has the same endpoints, and a recovery may use new ones. |

**Cost.** The last intact directory on an empty etcd needs `trust-catalog`. Four simulated tests of that history and `test_returning_nodes_do_not_drop_the_recovered_collection` now write this file; their assertions are unchanged.
The script `returning_nodes_drop_recovered_collection.py`, of which the last is the port, needs it too.

**Why two directories remain.** Take a cluster whose etcd is emptied while its nodes are stopped. That is one loss, so any two of its nodes must restore the catalog without an operator,
also beside new nodes with empty directories. Calling that etcd and those new nodes "a new cluster" changes no byte of any disk or message. Only the operator's intention differs.

**Tests.** `ForeignDirectoryBesideEmptyOnesAddsNoCollection` and `OnlyDirectoryWithTheFirstCollectionRestoresIt`. `TwoForeignDirectoriesAddNoCollectionToANewCluster` is expected to fail.
