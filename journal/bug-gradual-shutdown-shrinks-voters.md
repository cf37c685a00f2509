# A gradual shutdown shrinks the voters to three

**Found by** an independent model-run test of [the catalog's voters](bug-catalog-quorum-membership.md), with `majority_lacks_voters_after_gradual_stop.py`. Release `0695b4c` passes.

**Symptom.** Seven nodes were stopped a few seconds apart. Five of them started, and the list of collections got 503 without end.

**Cause.** Each node left the voters 2 s after its lease. The two nodes that stayed down were among the last voters.

**Fix.** An absent voter stays until the repair delay ends, when its log replicas move too. Before that, only as many leave as let a majority survive the next failure,
and five stay while three of them are live.

**Rejected.** The repair delay alone would refuse creations after four of seven nodes fail 10 s apart, which `VotersFollowNodesThatFailOneByOne` requires.

**Cost.** If three of the last five voters fail within the repair delay, changes of the catalog need one of them, or `sivf node remove`. Before, the last two sufficed if the failures were some seconds apart.

**Limit.** Not every majority of the nodes suffices after such a shutdown: three of the last five voters must start. The last three nodes could acknowledge a creation,
and the other four cannot tell an intact etcd from one that was rolled back to before it.

**Tests.** `CatalogRecoveryTest.ServesWithoutTwoNodesAfterAGradualShutdown` fails without the fix. `VoterSetTest.AbsentVotersLeaveOnlyAsNeededUntilTheyAreLost` covers the selection. The script and its control pass.
