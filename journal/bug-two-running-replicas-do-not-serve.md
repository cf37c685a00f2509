# A log or etcd stops although two of its three replicas run

**Known from** [docs/guarantees.md](../docs/guarantees.md), and reproduced by an independent model-run test.

**Symptom.** Writes stop for the whole 30 s observed if a second replica restarts before the first is excluded, if one fails as an excluded one
returns, or if the leader returns empty after an exclusion or before the third has joined. The first two also stop etcd, and so creations.

**Cause.** A restarted disk is not trusted (`HasElectionQuorum`): the absent replica may hold the only copy of a write, or serve reads with a former
process.

Below, L is the leader, F the follower and T the third replica. The promises cover one disk that is empty or rolled back, together with any
number of pauses, partitions and former processes. A rolled-back disk looks like that of a replica which stopped earlier.

## Fixed: `empty_leader`

While T is excluded, every commit, election and revocation needs both L and F. If F is recovered and holds the exclusion, it has seen them all,
so `HasRemainingPair` now accepts it together with any process of L. A former process of L has no quorum without F. Test:
`PairContinuesIfItsLeaderReturnsWithAnEmptyDisk`. `PairWaitsIfItsLeaderReturnsWithAnEmptyDisk` asserted the wait; it became
`PairWaitsIfBothRestartAndOneHasAnEmptyDisk`, in which F's disk may be rolled back.

## Where the two must wait

Each case has a second history that the two running replicas cannot tell from the script's, and in which serving breaks a promise. These are
arguments; no code was tried.

| Case | The other history | Result of serving |
|---|---|---|
| `leader_restart` | L and T synced a write that never reached F. T is paused, and L returns with a disk from before the write. | The acknowledged write is lost. |
| `unjoined_replica` | While F was cut off, L admitted T, and both committed a write. Then both lost their disks. F knows only that T is suspended, which, unlike an exclusion, can end without F. | A silent loss, where two lost disks must lead to a refusal. |
| `follower_reboot` | F was replaced while its former process still runs, cut off together with T. These two are a quorum of counted instances, and answer reads without etcd. | Their reads miss the writes of L and the new F. |
| `excluded_returns` | F is only cut off. L readmits T without F, and they commit a write. Then T pauses, and L returns with a disk from before the readmission. L and F hold the same exclusion, and must continue, as promised. | The acknowledged write is lost. |
| etcd, `member_restart` | As `leader_restart`: the restarted member and the absent one may have been a write's only holders. | A lost creation or epoch. |
| etcd, `excluded_returns` | As for the log. | A lost creation or epoch. |

**Limits of the arguments.** The first two rows follow from the promises alone. `follower_reboot` could be served if reads needed a lease or
etcd, but then answers would depend on clocks, or reads would stop with etcd. The log's `excluded_returns` could be served if etcd witnessed the
revocation, but durability would then depend on etcd never being rolled back. In `member_restart`, a survivor that was the leader throughout has
every write, but it cannot show that the other two elected nobody while it was cut off.

The collection's `waiting_reason` names each replica as unreachable, excluded, restarted or recovered, and says what an election needs.

**Tests.** `tests/known_bugs/known/k19_two_running_replicas_do_not_serve.py`, `tests/known_bugs/known/k19_two_running_etcd_members_do_not_serve.py`,
expected to fail for these six cases.

**Independent check.** A model-run review accepted the arguments for `leader_restart`, `follower_reboot` and both etcd cases. It rejected two. The other history of
`unjoined_replica` needs two lost disks. For the log's `excluded_returns`, etcd could be a witness, since a write would be lost only if it and the leader's disk were both
rolled back. Both have a fix left to try.
