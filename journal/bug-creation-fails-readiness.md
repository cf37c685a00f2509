# Creating collections makes all nodes unready at once

**Found by** an independent model-run test of external assumptions.

**Symptom.** Beside 8 to 11 creations and drops per second, 45 of 105 probes got 503. With the Kubernetes manifest's probe settings, emulated, all
three pods were unready for 6 of 70 s.

**Cause.** Readiness fails on every node while any new log has no leader, and the manifest removes an endpoint after one failed probe.

It also failed `test_readiness_follows_the_local_member_but_not_an_outage_of_etcd` once on a loaded machine: the node still awaited the new log's first
read index, which the test took for the effect of its killed etcd member. That test now requires ready nodes before its fault.

**Fix.** `/readyz` skips a collection that appeared after the process's first check, until the node has joined its log, has learned of its own
exclusion, or has known a leader for 10 s. A new log that never gets a leader, as when etcd fails just after the creation, thus fails no node.
`?for=restart` skips nothing, because a replica that has not joined counts as a lost disk.

**Cost.** A running node that is no replica and is slow to follow a new log stays ready for up to 10 s; its requests to that collection wait.

**Test.** `ReadinessTest.NodesStayReadyButRefuseRestartsDuringACreation`.

**A bug that the fix caused.** An independent model-run test showed that a replica which is cut off during the creation is ready for up to 10 s without having joined.
If the leader then loses its disk, the log awaits `sivf node recover`. That is [fixed too](bug-ready-before-joining-new-log.md).
