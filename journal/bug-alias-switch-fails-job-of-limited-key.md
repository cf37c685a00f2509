# A switch failed the backup of a key that was limited to the alias

**Found by** a model-run test of the operator's tools.

**Symptom.** The key got 403 for the next part of its own backup, and could not release the snapshot.

**Cause.** Each call on a job was authorized by the alias's current collection, and by that collection's name.

**Fix.** A job records [the ID of the alias](bug-reused-alias-name-reaches-jobs.md) through which it was submitted, and a key with that alias keeps the job. The other jobs of an alias's collection are matched by its ID.

**Cost.** A switch does not end the access to a backup that is in progress; cancel the job for that.

**Test.** `test_limited_key_keeps_only_its_own_jobs_after_a_switch`.
