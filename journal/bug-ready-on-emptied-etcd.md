# A node without its catalog was ready on an emptied etcd

**Found by** seed 6 of the cluster simulation, after other fixes had shifted its schedule. The code was the same in `0695b4c`.

**Symptom.** etcd was emptied, and a node restarted on a rolled-back disk before the others had written the catalog back. It was ready after 29 ms.
The simulation took that as permission for the next loss, and the log was left with two damaged replicas and no leader.

**Cause.** Readiness covers the collections in the node's view. This view had none. Requests for unknown names already wait until other nodes have
confirmed the catalog, but readiness did not.

**Fix.** A process that finds no registration of its node in etcd is not ready until it has had that confirmation once. Requiring it at every start
would also cover an etcd that is merely older, but would make each ordinary restart depend on a call to every node.

**Failed attempt.** The first version always required the confirmation. Five fault tests then never started, because their nodes cannot reach each other until a proxy
runs. The wait now also ends after a failed attempt during which a majority was live in etcd, since such nodes write their copies back unasked.

**Not covered, by reading.** That exception does not wait for those writes. Running nodes also stay ready until their next read shows that etcd was emptied.

**Test.** `CatalogRecoveryTest.EmptyNodeAwaitsTheCatalogOfAnEmptiedStore`. The fix also shifts the schedule of seed 6, so that seed no longer shows anything.

**Cost.** The first node of a new cluster is not ready until a second one runs.
