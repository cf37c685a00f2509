# A member that was given up rolls etcd back

**Found by** an independent model-run test of the operator's tools.

**Symptom.** One member continues alone with `--accept-data-loss` and fails. The other two continue with that flag. When all three start together,
etcd loses an acknowledged write, and the pair keeps its data as `abandoned-member-*`. Release 0695b4c passed one run.

**Cause.** At first, a forced restart of two members was not recorded. The first fix ordered forced restarts by the wall clock, so the wrong side still won after a
clock had been an hour ahead. Without a common observer, nothing but a clock can order two restarts that were unaware of each other.

**Fix.** They are no longer ordered. Each forced restart adds a random ID to a set, the lineage, which members of one cluster merge. A superset wins. Of two branches,
the one with two members wins, since it could serve anyway. Stopped branches of one member each wait; consent on one of them merges both lineages into its own, and so chooses it.
The field is that of the former count, which protobuf reads as a list of one ID.

**Rejected.**

- A sequence of IDs: two partners that both have consent each add one, in opposite orders.
- Recording a pair's ID before its start: an attempt that never had a quorum would outrank a member with writes.
- A wait between two single members that both serve: each has writes, and stopping both saves none of them.

**Failed attempt.** The rule for two members first counted a sole member that its own descendant had given up, and then ignored the descendant's partner.
`NeverRestartsASoleMemberThatWasGivenUp` showed that.

**Remaining.** An earlier pair wins against a later single member. Counts that older releases stored are branches, so upgrade after all members have rejoined. If both
supervisors of a pair die between its first write and their record, it counts as not forced. In each case, the losing side keeps its directory.

**Tests.** `tests/faults/test_etcd_clocks.py`, `test_consent_chooses_between_two_members_that_continued_alone` and `EtcdRecoveryPlanTest`.
`tests/known_bugs/test_etcd_without_majority.py` shows the earlier pair, and is expected to fail.

**Cost.** A wait for the operator where clocks used to choose between two single members.
