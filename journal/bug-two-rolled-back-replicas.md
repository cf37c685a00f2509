# Two log replicas that are rolled back together lose writes without notice

**Known from** [docs/guarantees.md](../docs/guarantees.md), and reproduced by an independent model-run test.

**Symptom.** Two replicas acknowledge 20 rows while the third is down, and both are restored from earlier copies. All nodes are ready, and a get
returns 200 without the rows. These are two losses, beyond the fault model.

**Cause.** No remaining replica has the writes, and etcd stores no commit index. A published one would reveal all but the latest writes.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/known/k16_two_rolled_back_replicas_lose_writes.py`, expected to fail.
