# A replica could recover from a leader that it had voted out

Found by an independent reading of the log's code; not reproduced on processes.

**Cause.** A restarted replica confirms its leader with several calls, and then takes that leader's last position as its recovery target. A
vote in between can reset the recovery, so that the replica forms no quorum with a replaced process. The late target was already
synced, and ended the recovery at once.

**Fix.** A target of an epoch below the promised one is ignored. **Test.** `ReplicaTest.IgnoresRecoveryTargetThatPrecedesAVote`. **Cost.** None.
