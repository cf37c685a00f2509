# `sivf node recover` discarded segments whose rows running nodes held

**Finder.** The remainder of [an earlier fix](bug-recovery-discards-moved-segment.md), listed by a model-run reading of the journal. It was then reproduced on release 0.4.0.

**Symptom.** One log replica was down during a full compaction. The other two lost their disks, and the workers restarted. The recovery discarded whole segments, with rows from long before the lost entries.

**Cause.** The surviving replica's manifest named the old files, which the workers had removed. Only their memory had known the new ones.

**Fix.** Before such a removal, a worker writes a [spare checkpoint](spare-checkpoints.md), from which the recovery continues. It thereby also keeps the writes up to that checkpoint.

**What remains.** No checkpoint exists if the third replica counted and then lost or rolled back its disk too, or if the worker's disk had no space for one. The new files then go to the quarantine, as before.

A model-run test of this fix found another remainder. If all holders of a new segment are lost, it is discarded, although the stale replica has some of its rows in older files; those go to its quarantine.
Of 12,000 rows, 8,932 remained, against 6,000 in release 0.4.0, which however kept all of that replica's. No single state has both sets, and adding the older rows would revive deleted ones.
`RecoveryKeepsTheRowsThatOnlyAStaleReplicaHolds` is expected to fail. [The stale replica's log](bug-recovery-deletes-stale-log.md) is kept too, and that entry has the full argument.

**Tests.** `RecoveryKeepsRowsWhoseFilesTheLostEntriesHadReplaced` and `tests/test_spare_checkpoints.py`.
