# `sivf ready` permitted a restart that took the last copy

**Found by** model-run tests of the operator's tools and of disk faults.

**Symptom.** One of five machines crashed, and `sivf ready` succeeded on the other four. After the next stop, searches got 503; with two lost disks, segments had no copy left.
Likewise, a node that had lost its import parts in a power failure was ready, and the next stop failed the import.

**Cause.** The check covered only the node that was asked, and etcd. The runbook relied on asking every node, which a dead one cannot refuse. Parts are not synced, and nothing verified or restored them.

**Fix.** The node now answers one question for the whole cluster: does everything stay available without any one node?

- It calls each live node, which catches up with every log and then confirms its own copies. A lease is no evidence: it outlasts a crash by up to 12 s, and a node that accepts no calls keeps it.
  Catching up first also covers a replica that has just resumed from a pause, and each node reports whether etcd names its process.
- Each replica also pings the others. The first version did not, and a model-run test of it stopped a leader whose followers could not reach each other.
- `CheckRedundancy` requires all replicas of each log, and two holders of each segment, record file and part, among the nodes that confirmed.
- Workers verify and restore their parts with the code for record files.

**Rejected.**

- Judging only the copies on the node that is asked. The runbook does not say which node to ask, so the answer must hold for each.
- Letting parts fail `/readyz`. A power failure of all machines during an upload can take both copies, and a load balancer would then drop every node until the job expired.
- Syncing the parts. Every import would pay for it, although its client still has the rows. That cost was not measured.

**Cost.** A check sends one call to each node, and concurrent checks share them. It takes 4 s while a node is silent but has its lease. A part whose holder never returns gets no new copy, so the check fails until that import ends.

**Tests.** `RestartSafetyTest`, and `tests/test_restart_safety.py`, which was an expected failure.
`ImportTest.PublishesNothingOnlyWhenBothCopiesOfAPartAreLost` now restarts its victims after both losses, since the first would otherwise restore its copy.
