# An import cannot publish while one node is down, and each retry leaves another copy

**Found by** an independent model-run test of storage.

**Symptom.** The import's IDs lie between existing ones, one worker is down, and another node starts during the job. After 40 s the import was still
rebuilding, with 360 to 438 segment files instead of 40.

**Cause.** As found, the import updated every overlapping segment, and its confirmation asked all their holders without replacing an absent one. The
job owns the output of every attempt, so none is collected.

**Fix.** The confirmation already skips unchanged segments and replaces absent holders, so the script passed in both of two runs before this change.
An import that failed for another reason still kept every attempt's output. A repeated attempt now logs `Job.attempt_index`, which owns its files, and
garbage collection removes all earlier ones except the parts. The state machine rejects a commit of an earlier attempt, and a new attempt of a
published job. A transaction could not be the owner: it would retain the change history for hours.

**Cost.** One log entry per repeated attempt, once all nodes have state version 2.

**Test.** `DiskSpaceTest.RepeatedImportRemovesTheFilesOfEarlierAttempts`.
