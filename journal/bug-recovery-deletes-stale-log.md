# A forced recovery deleted the log of a stale replica

**Finder.** A trial of the salvage that the README advised for [the discarded segments](bug-recovery-discards-replaced-segment.md), on real processes.

**Symptom.** A replica is down during a full compaction, and then all holders of two new segments are lost. The stale replica had all 2,500 rows. After the recovery, its quarantine had no log:
100 acknowledged rows of its tail existed nowhere, and 200 exported rows were deleted or outdated.

**Cause.** A replica set its log aside only if it had entries *after* the last kept index. One that was behind counted as redundant, although the later state had lost files.

**Fix.** A replica whose stored log ends *before* that index sets it aside too, with its files. It could otherwise catch up from a worker before the recovery and overwrite that state,
so an excluded replica extends its files only once a leader has addressed its process. It counts in no quorum until then.

**Cost.** A replica that lagged at a forced recovery keeps an entry until an operator deletes it, even if no segment was discarded.

**Limit.** A node that was replaced as a replica while it was down can remove its log before the recovery, as any former replica does.

## Why the recovery cannot keep these rows itself

Let rows *a* and *b* be in the stale replica's files. In one history, a later entry deletes *a*, and a merge writes *b* into a segment whose holders are then lost. In another, *a* and *b* are exchanged.
The surviving disks differ only in that segment's checksum, since the merge has folded the delete away. The recovery reports that every write up to the later state is kept, so it must not serve the deleted row, and cannot tell which it is.

Returning to the stale state instead discards the later writes that running nodes hold. A union of both states revives every row that was deleted in between. Only the operator can weigh that, so both states are kept.

An independent model-run review found that this holds only for what is stored today, since the two histories look equal only because the merge forgets the deleted ID.
**Left to try:** while a replica is excluded, keep the changed IDs and the edits since its last index with the spare checkpoint, as an import's record does; the recovery could then take each row of a lost segment that has not changed since from the stale files.

**Tests.** `StaleReplicaTest`. The same trial on real processes now exports all 2,500 rows without `--allow-partial`. `RecoveryKeepsTheRowsThatOnlyAStaleReplicaHolds` is expected to fail.
