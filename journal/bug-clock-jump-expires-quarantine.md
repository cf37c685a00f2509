# A jump of the wall clock expired the quarantine

**Finder.** A model-run reading of [the quarantine's design](quarantine.md#expiry).

**Symptom.** A node starts with its clock at the epoch and sets files aside, or its clock jumps ahead by a week. The next poll deletes the entry, which may be the only copy after a drop by a clone.

**Cause.** The expiry compared the wall clock with the entry's creation time, although wrong clocks are a tolerated fault.

**Fix.** Every 10 minutes, a node adds the elapsed monotonic time to the age of each expiring entry, in the file `quarantine_ages`. Only that age expires an entry. A missing or corrupt file restarts the ages at 0.

**Cost.** Entries stay longer: downtime does not count, and each start loses up to 10 minutes. A node with such an entry syncs one small file per interval.

**Unchanged.** A nearly full disk and a refused file still evict these entries. Otherwise the files of an ordinary missed drop would refuse acknowledged rows their second copy.

**Tests.** `QuarantineTest.EntryOutlastsAJumpOfTheWallClock` and `OnlyAMissedDropExpiresAfterSevenDays`.
