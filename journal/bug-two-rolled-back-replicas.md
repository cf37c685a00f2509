# Two log replicas that are rolled back together lose writes without notice

**Known from** [docs/guarantees.md](../docs/guarantees.md), and reproduced by an independent model-run test.

**Symptom.** Two replicas acknowledge 20 rows while the third is down, and both are restored from earlier copies. All nodes are ready, and a get
returns 200 without the rows. These are two losses, beyond the fault model.

**Cause.** No remaining replica has the writes, and etcd stores no commit index. A published one would reveal all but the latest writes.

**State.** Open for the last seconds before the rollback, which is the case of the script. These cases are detected now:

| Remaining evidence | Outcome | Test |
|---|---|---|
| The third replica was excluded, and the writes are over 3 s old | The leader has repeated its configuration, which etcd stores. The pair waits for `sivf node recover`. | `ForcedRecoveryTest.IsRequiredAfterARollbackOfTheRemainingPair` |
| The third replica has the writes, and returns after the pair has committed others | It logs an error and serves nothing. At its next start it [sets its files aside](bug-diverged-log-is-accepted.md). | `FileReviewTest.ReplicaKeepsEntriesThatTwoRolledBackOnesHaveReplaced` |

**Why the rest cannot be fixed without etcd.** Take two runs in which C is down. In the first, A and B acknowledge a write, stop, and get their earlier disks. In the
second, they stop before the write. Unless the write changed durable state outside A and B before its acknowledgment, both runs restart from equal
states. The second must serve without an operator, as after any power loss, so the first does too. With three nodes, the only other state is etcd. Writing it
before each acknowledgment would stop writes whenever one replica and etcd are down, although writes must continue without etcd while the leader
lives. It would not even help if whole machines are restored, since their etcd members are rolled back with them.

**Failed attempts.** With an intact etcd, the leader can delay each commit until the third replica has synced it or etcd has stored its position. A first attempt waited up to
500 ms for either. It passed the script, and was withheld for its load on etcd. A second one stored only positions that two replicas had synced, so that a power loss
cannot look like a rollback. It bypassed etcd for 10 s once that had taken 100 ms, which limits a slow or absent etcd to one delayed write in 10 s (104 ms measured).

The table has the median upsert of one sequential writer over 5 s, and the revisions that etcd received. Each row is one run of three nodes and three members on
one overloaded machine, so differences of a few milliseconds are noise. The lag timeout is how long the leader waits for a responding third replica before it uses etcd. The last column is
the result when both replicas are rolled back by one write, with the third down.

| Variant | All replicas up | Third replica's syncs take 50 ms | Third replica down | Rollback |
|---|---|---|---|---|
| Unchanged | 5.8 ms, 0 revisions | 5.7 ms, 0 | 3.7 ms, 1 | Silent loss |
| Lag timeout 500 ms | 6.3 ms, 0 | 57.6 ms, 0 | 16.5 ms, 280 for 277 writes | Refused; the script passes |
| Lag timeout 5 ms | 6.7 ms, 27 | 22.4 ms, 201 for 201 writes | 12.8 ms, 354 for 351 writes | Run with etcd down: silent loss |
| The same, at most one revision per 3 s | 5.0 ms, 1 | 5.1 ms, 2 | 4.2 ms, 3 | Silent loss |

None was kept. When two replicas have synced a write, the leader cannot tell a slow third replica from a failed one, and has three choices:

- It waits. One slow disk then sets the latency of all writes, here tenfold.
- It writes to etcd. That was 56 to 71 revisions per second for one collection with a replica down, and 5 in a healthy cluster. At about 190 bytes of key and value, they fill
  etcd's default quota of 2 GiB in about two days unless it compacts, which an external etcd does not by default. A full etcd refuses every election, of all collections.
- It acknowledges. Every limit on the rate or the wait does so for some writes, and the last column shows their loss.

**Cost of the present detection.** While a replica is excluded, one entry and one write to etcd per 3 s for each log that receives writes.

**Test.** `tests/known_bugs/known/k16_two_rolled_back_replicas_lose_writes.py`, expected to fail.

**Independent check.** A model-run review found the argument sound only for three nodes whose etcd is unreachable or rolled back too. With an intact etcd, the leader
could record each write there while only two replicas have it, at a cost in latency. The attempts above followed it. A second review judged them real. It noted that the variant of 500 ms passes the script and was withheld for its
cost, that the row for 5 ms ran without etcd and is not comparable, and that the quota matters only for an external etcd. That variant has had no independent test. A fourth node also has evidence, which only it uses.
