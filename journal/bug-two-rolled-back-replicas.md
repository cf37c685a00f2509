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

**Why the rest cannot be fixed.** Take two runs in which C is down. In the first, A and B acknowledge a write, stop, and get their earlier disks. In the
second, they stop before the write. Unless the write changed durable state outside A and B before its acknowledgment, both runs restart from equal
states. The second must serve without an operator, as after any power loss, so the first does too. With three nodes, the only other state is etcd. Writing it
before each acknowledgment would stop writes whenever one replica and etcd are down, although writes must continue without etcd while the leader
lives. It would not even help if whole machines are restored, since their etcd members are rolled back with them.

**Cost.** While a replica is excluded, one entry and one write to etcd per 3 s for each log that receives writes.

**Test.** `tests/known_bugs/known/k16_two_rolled_back_replicas_lose_writes.py`, expected to fail.

**Independent check.** A model-run review found the argument sound only for three nodes whose etcd is unreachable or rolled back too. With an intact etcd, the leader
could record each write there while only two replicas have it, at a cost in latency. That fix was not attempted. A fourth node also has evidence, which only it uses.
