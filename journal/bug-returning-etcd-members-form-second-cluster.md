# Returning etcd members form a second cluster

**Found by** an independent model-run test of the log.

**Symptom.** An excluded member continues alone with `--accept-data-loss`, and the other two return while it is paused for 7 s. Both sides then serve,
all nodes are ready, and an acknowledged `PUT` gets 404 on another node.

**Cause.** The pair trusts its exclusion of the third member, and a serving member never checks whether an excluded one serves elsewhere.

The recovery plan had the same mistake: it compared the two sides by Raft position, so the pair could win after a restart of all three.

**Fix.** The membership record counts forced restarts, and members of one cluster adopt each other's count. The plan ranks logs by count first. A serving
member polls the supervisors that it has excluded. If one serves, excludes it in turn and has the higher count, it stops, keeps its directory as
`abandoned-member-*`, and joins. At equal counts, as after a forced restart by an older release, the smaller cluster wins, then the greater name.
Mutual exclusion is required so that an unrelated cluster at a reused address displaces nothing.

**Remaining.** Both sides serve while they cannot reach each other, for the reason in [bug-old-quorum-survives-recovery.md](bug-old-quorum-survives-recovery.md).
The nodes treat the merge as a rollback of etcd and restore the catalog. Supervisors of older releases neither stop nor make others stop.

**Tests.** `test_returning_members_join_the_one_that_continued_without_them`, `EtcdRecoveryPlanTest.ForcedRestartOutranksTheLogsThatItGaveUp`.

**Cost.** One call to an excluded member's supervisor per round of 0.5 s, which takes 1 s if that machine is silent.

**Correction.** The test once failed because a member exited before it had noticed the second cluster, and so deleted its data when it joined. A joining member now
keeps its data whenever another has counted more forced restarts.
