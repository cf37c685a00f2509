# A rollback of etcd reverted a node state that 0.1.0 had acknowledged

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Under 0.1.0, a node was drained and then activated. After the upgrade, etcd was restored from between the two changes, and the node was
drained again.

**Cause.** Neither state had a version, so the stored one won.

**Fix.** etcd's revisions order two such states. The later one is written back with its revision as its version, since a node that was down would
otherwise replace it with an earlier one. A node that was down can still revert a change that 0.1.0 makes after a loss of etcd's data.

**Regression.** The first version did not write back a later state that equaled the stored one. In an independent model-run test of the fix, a node that had missed it then
stayed unready. See `RestoresTheRevisionOfAnEqualUnversionedState`.

**Lead.** In one random history of a further test, etcd was emptied twice beside a node of 0.1.0, and a returning node reverted an activation by an upgraded node. It was not repeated or traced.

**Test.** `ClusterDirectoryTest.RestoresTheLaterOfTwoUnversionedStates`.
