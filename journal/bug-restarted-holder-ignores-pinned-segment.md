# A restarted holder does not serve the segments of an open backup

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A merge replaces a segment of an open backup, one holder restarts, and the other is drained. The drain ends, and no node returns the part.

**Cause.** The restarted node has the pin and the file, and tells the drain so. But it loads and repairs only the files of the latest manifest.

**Fix.** A read for a backup loads a pinned segment on demand, which also fetches a corrupt copy from the other holder.

**Test.** `BackupJobTest.RestartedHoldersServeTheReplacedSegmentsOfTheirPins`.

**Changed test.** `test_backup_takes_a_new_snapshot_when_a_rolling_restart_loses_the_first` relied on this bug to lose the snapshot. Its successor requires the first snapshot after a rolling restart,
and a new one after the pinned files are removed.
