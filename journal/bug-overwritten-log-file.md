# A log file that was overwritten in place stayed unnoticed

**Found by** an independent model-run test, as a lead: after a log file was zeroed, `/readyz` stayed 200 for the 15 s that it was watched.

**Cause.** The check of each second compared a log file's inode and size only, because the replica's own appends change its modification time.
The damage lasted until the scrub, by default an hour.

**Fix.** An append compares that time before its write and records it afterwards. If it differs unexpectedly, the check verifies the file's checksums.
The time alone is no error, since `touch` or a network file system changes it too. A foreign write within the same timestamp tick as an own one is
still left to the scrub.

**Test.** `LogFilesTest.FileCheckReportsAFileThatWasOverwrittenInPlace`. **Cost.** One more `fstat` per sync; not measured.
