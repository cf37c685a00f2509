# After a rollback of etcd, a paused node answers 404 for a live collection

**Found by** an independent model-run test of recorded histories.

**Symptom.** A node is paused during a creation, and etcd is rolled back to before it. The node answers 404. A repeated `PUT` through it creates an
empty collection, and the acknowledged row remains only in a renamed one.

**Cause.** `Catalog::completeness_` is reset only by a loss that the node itself sees. A node whose mirror is no newer than the restored revision sees
none.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/history/paused_node_answers_404_after_etcd_rollback.py`, expected to fail.
