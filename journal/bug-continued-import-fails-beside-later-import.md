# An import that continues a record fails beside a later import

**Found by** an independent model-run test of the clients: 19 of 1,207 jobs with `rank_job_id` in a random load.

**Symptom.** The job fails with "the IDs of a later import could not be recorded".

**Cause.** Since `2a90c45`, the new job ranks below an import that may be about to publish. That import had listed the earlier imports before the job
existed, so its commit had no files for the job's record. Repeated restores and their placeholders inherit a rank in the same way.

**Fix.** The commit gives such a job the files of another earlier import, which hold the same IDs. The job's source was listed, so there are such
files, unless its record was full. Listing again before the commit would only have narrowed the race.

**Cost.** None. No released log entry has an inherited rank.

**Test.** `CollectionStateTest.ImportContinuedDuringAPublicationGetsItsIds`.
