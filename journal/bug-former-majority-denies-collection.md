# A former majority denies a collection on an emptied etcd

**Found by** an independent model-run test of [the catalog's quorums](bug-catalog-quorum-membership.md), with `former_majority_denies_created_collection.py`.

**Symptom.** Three of five nodes were down, one of them was removed, and the other two acknowledged a collection. The three then started alone on an emptied etcd, and answered 404.

**Cause.** A removal lets as few as two voters regain a quorum. The absent voters never learn of it, and still form a majority of the set that they know.

**Fix.** While etcd lacks the registration of a voter, a confirmation needs all voters but one, which intersect any two. Only a node itself registers, so every process sees that condition,
also after a restart. A process keeps the requirement until it has confirmed the catalog, since a returning node registers before it has written its copy back.

**Wrong guess.** The earlier argument held that a fix must await all nodes after every restart. That is true only of the cases below.

**Cost.** After etcd is emptied while two or more voters are down, the list, creations and unknown names get 503 until all but one have started or are removed. A majority sufficed before.
A majority is still ready, and serves the collections that it knows. Running nodes now confirm the catalog right after such a loss, instead of at the first request.

**Open.** In two cases, the former majority has the same files and the same etcd as a cluster that must serve. The rows are kept, if necessary as `NAME-restored-ID`.

| Case | Equal to |
|---|---|
| etcd is rolled back to a state that lists all voters and has all that these nodes know | A restart of a majority |
| All voters but one were given up, such as two of three, and start on an emptied etcd | An emptied etcd with one node down |

The second case was reproduced after the fix: `--grow`, with both absent nodes removed before the creation, gets 404. The first follows from the code, and was not run.
A rollback that lists all voters but lacks something in these nodes' files is open too. Only the process that repairs it notices it, and nothing records that for the others.
Closing all three means that `sivf node remove` and `sivf node recover` never regain a quorum, so a cluster that has lost most voters could never change its catalog again. That was not attempted.

**Tests.** `CatalogRecoveryTest.FormerMajorityDeniesNoCollectionOnAnEmptiedStore` fails without the fix. `RemovalEndsTheWaitForVotersOnAnEmptiedStore` checks the remedy. The script and its control pass.

**Independent check.** A model that had not written the argument above checked it.

| Claim | Verdict |
|---|---|
| The former majority cannot tell its situation from the equal one | Correct. Its files predate the removal, etcd has no trace of it, and every node that knows is down. |
| So no fix exists | Only if the equal cluster must list its collections, or `sivf node remove` must regain a quorum. Release `0695b4c` documents the first: a majority suffices after a loss. |
| The rollback of etcd | No fix keeps both. The nodes cannot detect it, so they would have to await all voters after every restart. |

**Failed attempt.** `GetRestorationQuorumSize` returned all voters. With that, `removed_majority_denies_created_collection.py --grow` got 503 and then its row. It was not kept, because it
harms a far more ordinary fault and leaves the rollback open. Of three nodes one was down and etcd was emptied: the list then got 503, as creations and unknown names do, and the advised
`sivf node remove` got 400, since only two log hosts would remain. It also brings back the first symptom of [the withheld drops](bug-catalog-review-withholds-real-drops.md), and failed five tests of `CatalogRecoveryTest`.
Requiring all voters only in processes that started after the loss was not run; `OneNodeRestoresADropThatItsOnlyPeerMissed` has such processes, and would fail too.

## Second fix: all voters, and consent

The failed attempt lacked only an exit, so it was repeated with one.

- A removed voter counts until an ordinary change of the voters replaces it, and `SetIntent` needs the ordinary quorum. `sivf node remove` thus gives up nothing, and needs no flag of its own.
- `Catalog::ReplaceAbsentVoters`, called only by `sivf node recover`, is the one way to give up voters. Its set has only live nodes, or a later start would await the absent ones again.
- On an emptied etcd, all voters must respond. That includes the rule for [erased voters](bug-erased-voter-denies-collection.md), so `VoterSet.directory_ids` was deleted.

**Rejected.** A process that has run since before the loss could accept a majority, if nodes that were given up are really stopped. A paused one would then deny collections.

**Cost.** While a voter is down after etcd was emptied, the list, creations, drops by name and unknown names get 503, until it starts or `sivf node recover` runs. Known collections are served.

**Remainders.** In each, the nodes that run have the same files, the same etcd and the same messages as a cluster that must serve. The rows are kept.

| Case | Equal to |
|---|---|
| A majority was given up, and starts alone on an etcd from before that | A restart of a majority. Refusing would mean awaiting all voters after every restart. |
| All voters were given up, or the others were erased, and they start on an emptied etcd | An emptied etcd while only nodes without a vote are down. Refusing would mean awaiting all of 400 nodes. |

**Tests.** `NewNodesDoNotOutvoteAnAbsentMajority`, `RecoveryEndsTheWaitForVotersOnAnEmptiedStore`, and `tests/test_catalog.py` on real processes.
`FormerMajorityDeniesNoCollectionAfterARollback` is expected to fail.
