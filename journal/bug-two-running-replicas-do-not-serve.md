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

## Fixed: `unjoined_replica`

A creation waited 2 s for T, and an exclusion takes 3 to 4 s. In between, T was only suspended, which, unlike an exclusion, can end without F. So F could not know
that it had every commit. A creation now waits up to 4.5 s until T is admitted or excluded (`WaitUntilSuspensionsEnd`), which reduces the case to `empty_leader`.
No election rule changes. `ReadinessTest.NewLogSurvivesALostDiskIfAReplicaMissedTheCreation` fails without the fix.

**Cost.** With a log replica down, a creation takes 3 to 4 s instead of 2 s.

**Limit.** Other clients can write before the creation is acknowledged, and a repeated `PUT` does not wait. If L loses its disk in those seconds, the log still awaits
`sivf node recover`.

**Rejected.** F could win an election with two empty replicas if its configuration has never named T. If L had admitted T without F, two lost disks would then lose writes
silently instead of causing a refusal. Excluding an unjoined replica sooner would also exclude those that open the log slowly.

## Failed attempt: etcd as a witness in `excluded_returns`

In a prototype, L stored the revocation in etcd by a compare-and-swap under its own epoch, and then admitted T without F. Every election reads etcd, so a
rolled-back L and F could no longer continue alone. The script passed.

It loses acknowledged writes in this history, whose two losses of state do not overlap:

1. T is excluded, and L is paused. A new process replaces L, and commits writes together with F. etcd names it, which ends the replacement.
2. etcd is rolled back to before the replacement, while F and the new process are cut off.
3. The former process resumes, and T returns. They and etcd now have the same states as in the script, so they revoke the exclusion and commit.

With the prototype, `LogInstancesTest.FormerLeaderCannotRevokeAnExclusionWithAnOlderStore` applied two different entries at one index in 5 of 5 seeds. Only F
fences the former process, since T has missed the replacement. Any rule that serves the script therefore also serves this history, unless it trusts clocks, or the pair may not
replace a process without T. A reboot is such a replacement, and the pair is promised to survive it.

## Where the two must wait

Each case has a second history that the two running replicas cannot tell from the script's, and in which serving breaks a promise. Except for
the log's `excluded_returns`, these are arguments; no code was tried.

| Case | The other history | Result of serving |
|---|---|---|
| `leader_restart` | L and T synced a write that never reached F. T is paused, and L returns with a disk from before the write. | The acknowledged write is lost. |
| `follower_reboot` | F was replaced while its former process still runs, cut off together with T. These two are a quorum of counted instances, and answer reads without etcd. | Their reads miss the writes of L and the new F. |
| `excluded_returns` | The one above: L was replaced, and etcd was rolled back afterwards. | The writes of the new process are lost. |
| etcd, `member_restart` | As `leader_restart`: the restarted member and the absent one may have been a write's only holders. | A lost creation or epoch. |
| etcd, `excluded_returns` | F is only cut off. L readmits T without F, and they commit a write. Then T pauses, and L returns with a disk from before the readmission. L and F hold the same exclusion, and must continue, as promised. | A lost creation or epoch. |

**Limits of the arguments.** The first row follows from the promises alone. `follower_reboot` could be served if reads needed a lease or
etcd, but then answers would depend on clocks, or reads would stop with etcd.
In `member_restart`, a survivor that was the leader throughout has
every write, but it cannot show that the other two elected nobody while it was cut off.

The collection's `waiting_reason` names each replica as unreachable, excluded, restarted or recovered, and says what an election needs.

**Tests.** `tests/known_bugs/test_running_majority.py`, expected to fail for these five cases.

**Independent check.** A model-run review accepted the arguments for `leader_restart`, `follower_reboot` and both etcd cases. It rejected two. The other history of
`unjoined_replica` needs two lost disks. For the log's `excluded_returns`, etcd could be a witness, since a write would be lost only if it and the leader's disk were both
rolled back. The first is fixed since. The attempt at the second found a history that needs no rolled-back disk, and has had no independent review.
