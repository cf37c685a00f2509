# `sivf node recover` discarded segments whose rows running nodes held

**Finder.** The remainder of [an earlier fix](bug-recovery-discards-moved-segment.md), listed by a model-run reading of the journal. It was then reproduced on release 0.4.0.

**Symptom.** One log replica was down during a full compaction. The other two lost their disks, and the workers restarted. The recovery discarded whole segments, with rows from long before the lost entries.

**Cause.** The surviving replica's manifest named the old files, which the workers had removed. Only their memory had known the new ones.

**Fix.** Before such a removal, a worker writes a [spare checkpoint](spare-checkpoints.md), from which the recovery continues. It thereby also keeps the writes up to that checkpoint.

**What remains.** No checkpoint exists if the third replica counted and then lost or rolled back its disk too, or if the worker's disk had no space for one. The new files then go to the quarantine, as before.

**Tests.** `RecoveryKeepsRowsWhoseFilesTheLostEntriesHadReplaced` and `tests/test_spare_checkpoints.py`.
