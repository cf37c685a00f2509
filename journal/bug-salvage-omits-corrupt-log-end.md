# `sivf quarantine export` omitted a corrupt end of the log

**Finder.** A model-run test of disk faults, by reading. It was then reproduced on release 0.4.0.

**Symptom.** The last frames of a quarantined log were corrupt. The export lacked their acknowledged writes, and exited with 0.

**Cause.** Loading takes invalid bytes at the end for a torn write. That suits a replica, which then recovers from the others, but an export has no other source.

**Fix.** The export lists such an end as missing, so it needs `--allow-partial`. The two causes cannot be told apart.
A test of the operator's tools then showed the same for a truncated file, so an entry's record now has the size of each log file.

**Cost.** A log that really ends in a torn write needs that option too. In an entry of an earlier release, a file that is cut exactly between two frames is not detected.

**Test.** `test_export_reports_a_corrupt_end_of_the_log`.
