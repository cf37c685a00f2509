# An older etcd directory outranked two intact members after a forced restart

**Found by** an independent model-run test of the fixes to forced restarts.

**Symptom.** One member had a directory from before a forced restart, with higher terms. When all hosts moved, it continued alone, and an acknowledged
write to etcd was lost.

**Cause.** Logs were ordered by their positions alone, which are not comparable across a forced restart.

**Fix.** A log is ignored if both other members have one from after the same later forced restart. Ordering all logs by that count was rejected: the partner
of a forced member records it up to 0.5 s late, and may have the longer log.

**Test.** `EtcdRecoveryPlanTest.IgnoresALogThatPredatesAForcedRestartOfBothOthers`.
