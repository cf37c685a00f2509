# Segments without live rows stay beside two full disks

**Found by** an independent model-run test of [the fix for one full disk](bug-deletes-free-no-space-on-full-disk.md).

**Symptom.** With two of five disks full, 36 and 39 of 40 empty segments remained after 80 s.

**Cause.** The controller learned that a segment is empty by writing its bitmap, which fails if all holders are full. That attempt took over 4 s, so a fold
of all other segments followed and failed. Its transaction still locked them when the round robin chose again, so it chose the same segment.

**Fix.** The fold of one segment first counts the dead rows with `is_count_only`, which writes nothing. While folds fail for lack of space, `ChangeFolder`
aborts orphaned transactions before it selects segments.

**Cost.** One optional request field. A worker of an older release ignores it and writes the bitmap, as before.

**Limit.** A segment with live rows whose holders are all full still waits for space, and each attempt delays the others by about 10 s.

**Tests.** `FullHoldersTest.SegmentsWithoutLiveRowsAreRemovedFromFullHolders` fails without the fix. `empty_segment_stays_on_two_full_disks.py` passes.
