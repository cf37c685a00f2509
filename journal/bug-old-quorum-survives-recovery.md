# Two isolated replicas kept their quorum after `sivf node recover`

**Symptom.** The leader and one follower are cut off from the other nodes and etcd. After a recovery on the other side, they acknowledge 20 upserts that are all
lost, and return a deleted row.

**Cause.** A recovery fenced only through the epoch in etcd, which a leader needs neither to commit nor to read. An earlier argument that no fix exists assumed
that an isolated minority must serve forever.

**Fix.** A replica serves only within a [lease](../docs/log.md#lease) of 10 s, and a recovery waits the leases out. If a majority of the voters is absent, it needs
`--nodes-are-stopped`. The command also still refuses if it reaches a node that serves an affected collection.

## Options

All were compared by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| What a node confirms | Each collection's `recovery_count`: it needs the whole catalog per renewal. A map of fenced epochs: it can never be pruned, and 1,000 entries are 18 KB per renewal. | One count for the cluster. When it rises, each replica reads its own record once, or learns the result from its leader. |
| Whom it asks | etcd first: a read that cannot be stale goes through etcd's Raft log, 400 times per second for 1,000 nodes. | The voters first, with one small call each per 2 to 3 s. etcd gets nothing while a majority responds. |
| The order | Raise the count, wait, and then replace the record: an aborted recovery would need a state that is fenced but not replaced. | Replace the record, raise the count, wait. The old replicas find their successor in the record. An interrupted command must be repeated, as before. |
| How a new voter learns the count | By its own poll, which may lag behind the change of voters. | The key is among the catalog's, so a view with later voters has it. A process without a view does not respond. |
| How many voters a recovery needs | A majority. A test with two of four nodes then passed or failed by timing, since the catalog itself goes on to three voters. | Half of them, which intersect every majority. |

Voters count by node ID, so a successor and its cut-off predecessor could complete both quorums. The recovery therefore ignores a voter whose process has
replaced another since the log last served, or whose instance is not the one in the log. A reboot looks the same, and then only costs the flag.

At first, the successor of a voter without a log replica counted again once it had restarted in place. On real processes, the recovery then succeeded without
the flag while the old majority acknowledged a write. The generation in a registration shows every earlier takeover, so the rule now uses that.

**Failed run.** Three tests with a deadline of 10 s failed at first: the wait had consumed the time in which the calling node catches up. That step now has its own timeout.

**Cost.** A recovery takes 11 s longer. Without both etcd and a majority of the voters, logs stop after 10 s. After any forced recovery, a starting leader needs one read of etcd.

## What remains

A minority cannot tell a destroyed majority from one that is cut off, and that majority must serve without etcd. So a false `--nodes-are-stopped` loses its writes.
The same holds if the old side keeps an etcd of its own after `sivf etcd --accept-data-loss`. A lease also outlasts a hypervisor's pause that stops `CLOCK_BOOTTIME`.

**Tests.** `RecoveryFenceTest`, `RecoveryLeaseTest` and `tests/faults/test_recovery_fence.py`. The remainder is `test_false_claim_that_a_majority_is_stopped_loses_no_write`, which is expected to fail.
