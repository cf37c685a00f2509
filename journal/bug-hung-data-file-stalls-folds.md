# One hung data file refuses writes by filter

**Found by** model-run tests of the limits and of disks.

**Symptom.** On one of four workers, the `open` of one segment file, or every sync in `files/`, never returned. Updates by filter got 429 for 68 s to beyond 280 s at a time, although every segment had a healthy holder.

**Cause.** Only the sync of the probe file was timed, so the worker counted as healthy. A fold waited for its task's timeout, and chose that worker again 5 s later.

**Fix.** `DiskCallTracker` knows each unfinished open, read, write, rename and sync of a data file. One that exceeds 10 s, plus its bytes at 2 MB/s, is a [stalled disk](stalled-disks.md): tasks fail over, and repair follows.
Timing these calls was once rejected, since a large sync looks like a slow disk. The allowance per byte is that of the tasks' timeouts, and the probe still covers an idle disk.

**Cost.** One mutex and one copy of a path per file call. A worker with one hung file is replaced as a whole.

**Open.** A page fault in a mapped segment is no call, and is not timed.

**Test.** `test_writes_by_filter_continue_beside_hung_data_files` in `tests/faults/test_hanging_sync.py`.
