# Two log replicas that were rolled back together lost writes without notice

**Symptom.** Two replicas acknowledge 20 rows while the third is down, and both are restored from earlier copies. All nodes are ready, and a get
returns 200 without the rows.

**Cause.** Nothing outside the two disks had changed before the acknowledgment, so they equaled those of a cluster that had stopped earlier.

**Fix.** An entry commits once the third replica has synced it or etcd has its position, whichever is first (`CommitWitness`). A candidate below the
stored position is not elected. This replaces the repetition of the configuration every 3 s during an exclusion. Only a position that two replicas
have synced is stored, so a power loss cannot look like a rollback.

**A second path.** Seed 101891 of the new simulation, beyond its default 200, gave stale reads with the witness in place. The pair had deposed the third replica, was
rolled back to before that, and recovered from it without an election: each disk confirmed the old epoch to the other. A replica whose peer is not recovered now asks etcd too.

## Options

| Option | Verdict |
|---|---|
| Wait up to 500 ms for the third replica, then write to etcd | Measured earlier: a third disk with syncs of 50 ms raised the median upsert from 5.7 to 57.6 ms. |
| The same with 5 ms, for every write | Measured earlier: 22.4 ms. Each write pays the wait again. |
| At most one revision per 3 s, or acknowledge until the lag reaches 100 ms | Loses the writes of that window. The first write after a pause of the third replica is among them. |
| Count the third replica's receipt instead of its sync | Free in a healthy log, but a stalled disk and a power loss then hide any number of writes. |
| Write to etcd in parallel with the two syncs | A power loss would then need an operator. |
| **Race the sync against etcd. Wait 10 ms first, unless the replica is still behind the last stored position.** | Chosen. A slow replica costs one write to etcd, not its own latency. |

The write reuses the revision of the previous one, so it needs no read. The leader gives up on etcd 1 s after a request, and retries in the background.
100 ms would shorten that single stall, but a loaded etcd takes that long at times, and each such write would be unprotected.

## Cost

The median upsert of one row in ms, with etcd's new revisions in 3 s. Three alternating runs of `b5c54c8` and of the fix, with three nodes and three members
on four cores of a machine with a load average of 30 to 50.

| Third replica | Writers | `b5c54c8` | With the witness | Revisions |
|---|---|---|---|---|
| Healthy | 1 | 1.5, 1.5, 1.9 | 1.4, 1.0, 1.0 | 0, 0, 1 |
| Healthy | 16 | 7.1, 7.0, 6.7 | 4.8, 5.0, 4.1 | 0, 0, 0 |
| Syncs take 50 ms | 1 | 3.2, 2.1, 2.1 | 4.7, 3.9, 2.5 | 614, 747, 1,126 |
| Syncs take 50 ms | 16 | 8.7, 6.9, 6.6 | 10.9, 8.4, 6.9 | 743, 825, 911 |
| Down | 1 | 1.4, 1.2, 1.2 | 4.5, 5.5, 3.8 | 602, 521, 695 |
| Down | 16 | 5.8, 4.6, 4.4 | 8.3, 12.0, 11.8 | 806, 727, 693 |

A healthy log now waits for the slowest of three syncs instead of the second. That cost is below the noise here; nothing in the fix explains the lower
figures. All disks were one, so separate disks may show it. If one replica and etcd fail together, one write waits 1 s.

Every degraded log that is written has one write to etcd in flight. Many such logs at once were not measured. The bundled etcd compacts every five minutes.

## What remains

If etcd is rolled back with the two disks, or the leader could not reach it, take two runs in which C is down. In the first, A and B acknowledge a write, stop,
and get their earlier disks. In the second, they stop before the write. All durable state is equal. The second must serve without an operator, as after
any power loss, so the first does too. Refusing writes while both C and etcd are down would close the second case, but writes must continue without etcd.

**Tests.** `RollbackTest`, `CommitWitnessTest`, `LogSimulationTest.LosesNoEntrySilentlyWhenTwoDisksAreRolledBack` and `tests/test_rollback.py`. The remainder is
`test_rollback_of_two_replicas_and_etcd_loses_no_write`, which is expected to fail.
