# Concurrent creations on slow disks make all nodes unready

**Found by** an independent model-run test of [the fix for replicas that were ready before joining](bug-ready-before-joining-new-log.md).

**Symptom.** While 64 clients create 100 collections on disks whose syncs take 300 ms, `/readyz` is 503 on all three nodes for about 1 s.

**Cause.** That fix exempted a replica for only 1 s after a new log's first commit. The rule fails at most one node per log, but with many logs each node is the
slowest in some.

**Fix.** The exemption lasts up to 10 s while `LogNode::IsJoining` holds: the replica receives the entries of a leader that reaches a quorum, has confirmed that leader,
and has no storage error. It then becomes recovered by its own syncs, even if the leader loses its disk. A replica that is cut off, cannot write or is excluded
keeps the limit of 1 s, and one that loses its leader is unready 0.8 s later.

**Cost.** A replica with a slow disk is ready for up to 10 s before it has synced the new log. If it restarts in that time and the leader loses its disk too, the log
awaits `sivf node recover`. `sivf ready` exempts no collection.

**Tests.** `ReadinessTest.NodesStayReadyDuringConcurrentCreationsOnSlowDisks` fails without the fix. `UnwritableReplicaIsUnreadyOnceACreationIsAcknowledged` and
`CutOffReplicaIsUnreadyOnceACreationIsAcknowledged` guard the earlier fix. The original script, `concurrent_creations_fail_readiness_of_all_nodes.py`, passed 3 of 3 runs
without any unready sample.
