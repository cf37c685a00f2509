# At most five voters

**Problem.** Every node with a role voted. At 400 nodes, a creation awaited 200 syncs, each node that joined or left changed the set, and [awaiting all voters](bug-former-majority-denies-collection.md) on an emptied etcd would have meant all nodes.

**Decision.** The controller picks five, each from a zone with the fewest so far, and prefers the present voters. All nodes still keep a copy. The two-step change is unchanged, so a larger set of an older release
becomes five by one ordinary change, which needs a quorum of the larger set. Before the first set, all members count: five that each node derived from its own view would not intersect.

An absent voter is replaced 2 s after its lease if a spare node is live. The former rule, which let as few leave as kept a majority safe, remains only as "keep five if there is no spare".

**Cost.** Three particular nodes that fail within about 5 s stop creations and drops, where it took half of the cluster. With three zones, that takes two zones.
Three directories of a clone, not half of all nodes, can [confirm a drop](foreign-catalog-files.md) that no running node refutes.

**Check.** `ConfirmedCatalogIsCompleteWhileTheVotersChange` crashes and starts nine nodes, and empties or rolls back the store. In 1,000 seeds, none of 32,820 confirmed views lacked an acknowledged collection.
The suite runs 20 seeds. `FiveVotersSucceedTheNineOfAnOlderRelease` covers the upgrade.
