# A recovery or a clone's drop deletes the only copy of rows

**Symptom.** Two directories of a clone that had dropped a collection made the intact third node delete it. After `sivf node recover`, returning
nodes deleted the writes and segments that only they had.

**Cause.** Checkpoints, garbage collection and drops trusted the cluster's present history.

**Fix.** These files go to a [quarantine](quarantine.md) first, and `sivf quarantine export` turns them into a backup.

**Tests.** `test_quarantine.py` compares the exported rows with the written ones. `QuarantineTest` and `SupersededLogTest` cut the power at each step.
