# A holder confirmed a segment that it had not verified

**Found by** the review in [size-audit.md](size-audit.md), and reproduced by `k01_unverified_copy_is_confirmed.py`.

**Symptom.** A holder restarted with a flipped bit in an unpublished segment, and confirmed it. The other holder lost its disk, and
1,000 of 6,000 rows were gone.

**Cause.** Loading a segment verifies everything but its rows. `InstallFiles` only loaded. `FindIntactFiles`, which
`sivf node recover` relies on, also took a loaded segment for an intact one.

**Fix.** Both verify a segment that the present process has neither written nor verified. `InstallFiles` fetches a corrupt one again.

**Tests.** `FileTasksTest.InstallRestoresACorruptCopyOfAnEarlierProcess` and `LoadedSegmentIsNotReportedIntactBeforeItsVerification`.

**Cost.** After a restart, a commit waits for one read of the node's unpublished segments.
