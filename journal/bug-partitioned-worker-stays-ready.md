# A partitioned worker stays ready

**Found by** an independent model-run test of the core.

**Symptom.** A node without a log replica reaches only etcd. After 20 s `sivf ready` still succeeds, and stopping the next machine makes segments
unavailable.

**Cause.** Only a replica repeats its read index after it has first caught up.

**Fix.** `/readyz?for=restart`, and so `sivf ready`, obtains a fresh snapshot of each collection within 3 s. Concurrent callers share one round, as for etcd.

**Remaining.** Plain `/readyz` stays 200 on that node. It cannot tell its own partition from a log without a leader, which would remove every such node from a load balancer,
although they serve the other collections.

**Test.** `ReadinessTest.CutOffNodeWithoutAReplicaRefusesRestarts`.

**Cost.** One read index per collection and check.
