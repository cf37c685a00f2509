# A member that was given up rolls etcd back

**Found by** an independent model-run test of the operator's tools.

**Symptom.** One member continues alone with `--accept-data-loss` and fails. The other two continue with that flag. When all three start together,
etcd loses an acknowledged write, and the pair keeps its data as `abandoned-member-*`. Release 0695b4c passed one run.

**Cause.** A forced restart of two members does not raise `forced_restart_count`, so the single member outranks them.

**Fix.** A member that restarts with its log while the flag disregards another raises the count once it serves, and its partner adopts it, now also in a
cluster of two. A count rises at least to the Unix time in milliseconds, since neither side can know the other's. The plan never restarts a stopped sole member that a
higher count has given up. If two members exclude each other and their clocks differ by more than their counts, all wait and keep their files. A joining member
keeps its data whenever its count differs from the others'.

**Rejected.** Raising the count by one gives both sides the same count. Raising it before the start would let an attempt that never had a quorum outrank a member with writes.

**Remaining.** The other side still wins, and the loser keeps its data as `abandoned-member-*`, if a clock was wrong by more than the time between the
two restarts and has been corrected since, if both supervisors die between the first write and their record, or if the given-up member already serves when the others start.
An independent model-run test also saw it win with a clock that is ahead, if the power fails within 3 s of the later restart, and saw etcd wait for an operator after an earlier
forced restart, a later one and a wrong clock. Without a common observer, only clocks can order two restarts that were unaware of each other.
`tests/known_bugs/operations/returning_forced_member_rolls_back_etcd.py` has the corrected clock, and is expected to fail.

**Tests.** `test_sole_member_that_was_given_up_joins_the_two_that_continued`, `EtcdRecoveryPlanTest.NeverRestartsASoleMemberThatWasGivenUp` and
`WaitsIfClockOffsetsExceedTheTimeBetweenRestarts`. Differing clocks are tested only on the plan.

**Cost.** One optional field, and one call to the partner's supervisor per round of 0.5 s while a member is excluded.
