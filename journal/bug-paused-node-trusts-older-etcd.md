# After a rollback of etcd, a paused node answers 404 for a live collection

**Found by** an independent model-run test of recorded histories.

**Symptom.** A node is paused during a creation, and etcd is rolled back to before it. The node answers 404. A repeated `PUT` through it creates an
empty collection, and the acknowledged row remains only in a renamed one.

**Cause.** `Catalog::completeness_` was reset only by a loss that the node itself sees. A node whose mirror is no newer than the restored revision sees
none.

**Fix.** A confirmation, finished or in progress, expires when a lease renewal fails or none has succeeded for 1.5 s. `ConfirmCompleteness` checks the
gap itself, since a request can precede the first renewal after a pause.

**Rejected.** Confirming for each 404 would overload etcd.

**Cost.** After each such interruption, the first unknown name, creation or listing on a node asks the other nodes again. These requests get 503 while
the node cannot reach enough of them, or while etcd takes more than about 1 s per renewal.

**Limit.** A creation that has passed the check before the pause is not checked again.

**Test.** `ClusterDirectoryTest.ConfirmsCompletenessAgainAfterAPause`.
