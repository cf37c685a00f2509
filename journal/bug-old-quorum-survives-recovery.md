# Two isolated replicas keep their quorum after `sivf node recover`

**Known from** [forced-recovery.md](forced-recovery.md), and reproduced by an independent model-run test.

**Symptom.** The leader and one follower are cut off from the other nodes and etcd, and are not stopped as the manual demands. After a recovery on the
other side they stay ready, acknowledge upserts that are all lost, and return a deleted row.

**Cause.** A recovery fences only through the epoch in etcd, which a leader needs neither to commit nor to read. The pair cannot distinguish a
recovery from an outage of etcd, during which it must serve.

**State.** Open for replicas that neither the cluster nor the command reaches. Those that renew their leases or answer a node are
[handled](bug-forced-recovery-ignores-live-nodes.md). `sivf node recover` now also asks each node without a lease at its advertised HTTP endpoint, and refuses
while one serves an affected collection (`test_recovery_is_refused_while_a_node_without_a_lease_serves`). That costs up to 2 s per silent endpoint. It
does not help in the script, whose clients reach the pair at addresses that are not advertised.

**Why the rest cannot be fixed.** Take three runs. In the first, etcd and all nodes but the pair are down, and the pair must serve: writes continue without
etcd while the leader lives. In the second, the pair is destroyed, and the recovery must succeed. In the third, a partition separates the two sides. The pair
receives the same messages as in the first run, and the other side the same as in the second, so both proceed.

| Option | Promise that it breaks |
|---|---|
| The leader needs a lease from etcd, which a recovery waits out | Service without etcd; no answer depends on clocks |
| The leader needs etcd or a majority of all nodes | The same with many nodes down, and it fails to fence a pair on the larger side |
| A recovery needs a response from the lost nodes | Recovery after their loss |

**Test.** `tests/known_bugs/known/k05_old_quorum_acknowledges_after_recover.py --case isolated`, expected to fail.

**Correction.** An independent model-run test found that the command skipped its check if a cut-off node was the first endpoint, since that node considers
itself live. It now checks the view of every endpoint (`test_recovery_is_refused_while_a_node_without_a_lease_serves`).
