# Fixed timeouts stopped maintenance on slow machines

**Found by** a model-run review of the code, and reproduced in the simulation only.

**Symptom.** A task that needed more than its estimated timeout, or a file whose chunks each took over 5 s, failed in every attempt.

**Cause.** Each retry had the same timeout.

**Fix.** An expired task doubles the timeouts of the collection's later tasks, up to 32 times, until a job finishes. An expired chunk doubles the
timeout for its holder, up to 80 s. Reads of rows keep their limit of 20 s for the last holder.

The review also found that a job's error that is not UTF-8 makes a command that no node can parse, so the job would never finish. Such text is now
escaped. That hang was not reproduced, and only the escaping has a test.

**Cost.** A worker that answers pings but finishes no task delays each further attempt for longer.

**Tests.** `MaintenanceProgressTest.JobFinishesOnWorkersSlowerThanTheEstimate`, `FileTasksTest.RepeatedInstallSucceedsAlthoughEachChunkTakesSeconds`
and `JobTextTest`.
