# One restart and one lost directory make etcd demand `--accept-data-loss`

**Found by** an independent model-run test of the log.

**Symptom.** One member restarts with its disk, and within about 1 s another returns empty or rolled back. After 40 s all three machines run, and etcd
has no quorum.

**Cause.** `Rejoin` deletes the restarted member's intact log. The survivor has every write, but a learner is not recorded as excluded, so the
recovery plan waits for a second usable log.

**Fix.** The only usable log continues alone if all supervisors respond, another member is a learner, and no refused log is later. The learner's
addition needed both other members, so each had every write since; a promotion that it has not recorded shows as a later log. A learner that the
survivor then excludes joins anew.

**Test.** `EtcdRecoveryPlanTest.ContinuesWithTheOnlyLogBesideALearnerThatIsNotAhead`. **Cost.** None.
