# The catalog's quorums count the wrong nodes

**Found by** an independent model-run test of [the durable catalog changes](bug-catalog-change-not-durable.md).

**Symptom.** After three of six nodes were drained and stopped, and the others restarted, the list, creations and unknown names got 503 without end. Release `0695b4c` served them.
Conversely, with two of three nodes down and two added, a collection was acknowledged that the first two denied with 404 after a loss of etcd's data.

**Cause.** Each node counted all members that it knew and that were not removed. A node left that count only by a command, and joined it without the others' knowledge.

**Fix.** etcd and each `catalog` file hold a versioned set of voters. The controller changes it in two writes, as in Raft's joint consensus. The first names both sets, and follows a confirmation
of the catalog's completeness. The second follows once quorums of both have saved the first, and with it all earlier changes. So every majority of earlier voters learns of the
later ones. Draining nodes leave at once, and absent ones at first left 2 s after their lease. Of three or more zones, none gets half of the voters.

**Rejected.** Omitting drained or absent nodes without such a record would let those nodes, which still count each other, confirm an outdated catalog.

**Failed attempts.** At first only workers and log hosts voted. That left three voters among the five nodes of `AcknowledgedCreatesSurviveRandomFaults`, and one of its seeds
acknowledged no creation. New nodes also stayed unready beside an absent majority.

**Cost.** Two writes to etcd, and two saves on each node, per change of the voters. Adding nodes no longer regains a lost quorum; `sivf node remove` or `sivf node recover` does.

**Left open at first.** Three of five nodes are down, one of them is removed, and the other two acknowledge a collection. If etcd is then emptied and the three start alone, including the removed one, they answer 404.
They have received no message since their failure, so their files and etcd equal those of a cluster that lost etcd and two nodes at that moment. Either that cluster must refuse, or a minority must never
regain a quorum. The same holds for two of three nodes, so refusing would mean awaiting all nodes, and, since a rollback can go unnoticed, after every restart. The rows are kept, if necessary as `NAME-restored-ID`.

**Limit.** No set is written while a node of an older release may run. Until then, the quorums of different nodes need not intersect.

**Tests.** `VoterSetTest`; in `CatalogRecoveryTest`, `ServesTheCatalogAfterMostNodesAreDrainedAndStopped`, `VotersFollowNodesThatFailOneByOne` and `NewNodesDoNotOutvoteAnAbsentMajority`.

**Independent test.** A model-run test judged the voters better than counting all nodes, and found three more cases.

| Script | Cause | 0695b4c |
|---|---|---|
| `majority_lacks_voters_after_gradual_stop.py` | A gradual shutdown shrinks the voters to the last three nodes. | Passes |
| `drain_ends_before_voter_change.py` | A drain does not wait for the controller to change the voters. | Passes |
| `erased_removed_node_denies_collection.py` | A voter counts by its ID, even with a new directory. | Fails |

It also found that the argument above rests on a choice, that a minority may regain a quorum, and so proves no impossibility.

The later fixes: [gradual shutdown](bug-gradual-shutdown-shrinks-voters.md), [drain](bug-drain-ends-before-voter-change.md), [erased directory](bug-erased-voter-denies-collection.md), [former majority](bug-former-majority-denies-collection.md).
