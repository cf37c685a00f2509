# A drain ends while the node is still a voter

**Found by** an independent model-run test of [the catalog's voters](bug-catalog-quorum-membership.md), with `drain_ends_before_voter_change.py`. Release `0695b4c` passes.

**Symptom.** With the controller killed, four of seven nodes were drained and then stopped. Creations got 503 without end.

**Cause.** The drain counted only segments and log replicas. The controller changed the voters later, when the earlier ones had no quorum any more.

**Fix.** Before it reports a live node as empty, the request changes the voters itself, and waits until a quorum has saved the final set. Otherwise it gets 503.
Concurrent changes are safe, since each write compares the key's revision. A node that is down is not awaited: removing it is how an operator regains a quorum.

**Rejected.** Waiting for the controller would stall the drain while the controller reaches only etcd, or runs an older release.

**Cost.** Up to two writes to etcd and two rounds of saves within the request, and one round of calls per later poll. A request that a node of `32b1361` answers does not wait.

**Test.** `CatalogRecoveryTest.DrainEndsOnlyAfterTheNodeHasLeftTheVoters` fails without the fix. The script and its control pass.
