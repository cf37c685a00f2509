# A raised miss factor stayed after its cause had gone

**Found by** the developers, who saw a factor of 1.44 remain, which costs a third more lists.

**Cause.** A decrease required a miss below 0.6 of the allowed one. Calibration aims at 0.75 to 0.9 of it, so a factor near 1 never lowered the miss that far.

**Fix.** A factor of at most 2 returns to 1 if the upper bound of the miss, times the factor, is allowed. It stays where the samples cannot show that, as at `k` = 1.

**Test.** The cases "cause has gone" and "still needed" of `RecallPolicyTest.ChangesTheFactorOnlyForASignificantDifference`. It was not run on a cluster.
