# The documented restart stops writes while etcd is down

**Known from** [docs/operations.md](../docs/operations.md), and reproduced by an independent model-run test.

**Symptom.** With all of etcd down, every `/readyz` returns 200, and a restart of the log's leader then stops writes.

**Cause.** `/readyz` says both whether a load balancer should use the node and whether the next machine may stop. A 503 for a condition that all nodes
share would remove all of them from the load balancer.

**State.** Open. A fix that adds a `restart_blocker` field, on which `sivf ready` fails, was written, but never compiled or merged. The test checks
only the status code, so it would still fail.

**Test.** `tests/known_bugs/known/k28_ready_while_etcd_is_down.py`, expected to fail.
