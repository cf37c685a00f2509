# Two isolated replicas keep their quorum after `sivf node recover`

**Known from** [forced-recovery.md](forced-recovery.md), and reproduced by an independent model-run test.

**Symptom.** The leader and one follower are cut off from the other nodes and etcd, and are not stopped as the manual demands. After a recovery on the
other side they stay ready, acknowledge upserts that are all lost, and return a deleted row.

**Cause.** A recovery fences only through the epoch in etcd, which a leader needs neither to commit nor to read. The pair cannot distinguish a
recovery from an outage of etcd, during which it must serve.

**State.** Open. No fix was attempted yet for isolated replicas. Those that still renew their leases are
[handled](bug-forced-recovery-ignores-live-nodes.md).

**Test.** `tests/known_bugs/known/k05_old_quorum_acknowledges_after_recover.py`, expected to fail.
