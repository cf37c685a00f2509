# A voter with an erased directory completes a majority

**Found by** an independent model-run test of [the catalog's voters](bug-catalog-quorum-membership.md), with `erased_removed_node_denies_collection.py`.

**Symptom.** A removed node was erased, and started on an emptied etcd together with nodes that had missed its removal. They answered 404 for an acknowledged collection.

**Cause.** A voter counted by its ID, although its new directory had none of what the ID had saved.

**Fix.** `VoterSet.directory_ids` records the voters' directories. On [an emptied etcd](bug-former-majority-denies-collection.md), a group of voters with an unrecorded directory must respond completely,
which still lets the last intact disk restore the cluster. The controller records a new directory by an ordinary change of the voters, so a file with that record has all earlier changes.

**Rejected.** A flag in the node's own file, cleared by its first confirmation: two erased nodes on an empty etcd would confirm each other.
Applying the rule to an intact etcd would stall three nodes of which one has a new disk and one is down.

**Cost.** One optional field, and one change of the voters per replaced directory. A controller of `32b1361` records no directories; the rule applies once an upgraded node is the controller.

**Open.** An etcd that is rolled back to before the removal, and still lists all voters. The nodes then see the same as in the rejected case above.

**Tests.** `CatalogRecoveryTest.ErasedVoterCompletesNoMajorityOnAnEmptiedStore` fails without the fix. `ReplacedDirectoryCountsOnceItHasTheCatalog` checks that a replaced disk counts again. The script and its control pass.
