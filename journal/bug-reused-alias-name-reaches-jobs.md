# A key for a reused name reached the jobs of a deleted alias

**Found by** a model-run review of [the fix for jobs across a switch](bug-alias-switch-fails-job-of-limited-key.md). No release had it.

**Symptom.** A backup was started through an alias. The alias was deleted, and its name went to another alias or a collection. A key for that name could download the backup's rows, given the job's ID.

**Cause.** The job stored the alias's name.

**Fix.** It stores the alias's ID, which is never reused. The job's description names the alias only while the node's catalog has that ID.

**Cost.** The description of such a job searches the catalog in memory; that was not timed.

**Test.** `test_key_for_a_reused_name_reaches_no_job_of_the_deleted_alias`.
