# The documented restart stops writes while etcd is down

**Known from** [docs/operations.md](../docs/operations.md), and reproduced by an independent model-run test.

**Symptom.** With all of etcd down, every `/readyz` returns 200, and a restart of the log's leader then stops writes.

**Cause.** `/readyz` says both whether a load balancer should use the node and whether the next machine may stop. A 503 for a condition that all nodes
share would remove all of them from the load balancer.

**Fix.** `/readyz?for=restart` also requires a linearizable read from etcd. `sivf ready` requests it, and the documented restart waits for that
command. Plain `/readyz` is unchanged, so a rolling update by Kubernetes, which has only that probe, does not notice the outage. For the same reason
`k28_ready_while_etcd_is_down.py`, which polls plain `/readyz`, still fails.

**Why plain `/readyz` stays.** The manual of 0695b4c promises that it is "Unchanged, so a load balancer keeps the nodes through an outage of etcd. Take down no
machine then." That script demands either the opposite, or that a node starts and its log elects a leader without etcd. An independent model-run review
confirmed that it demands more than that release promises. It also noted that the second way is a redesign which nobody has shown to be impossible.

**Cost.** One read from etcd per check. `sivf ready` waits 5 s for a node instead of 2 s.

**Test.** `test_ready_command_fails_during_an_outage_of_etcd_but_readyz_does_not` in `tests/test_command_failures.py`.
