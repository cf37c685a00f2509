# A restore's retry of `POST /imports` discards its record

**Found by** two independent model-run tests, of the operator's tools and of the clients.

**Symptom.** The response to the first request is lost, and a client deletes a row after that job exists. The retry gets 409, and the repeated command
restores the deleted row.

**Cause.** The retry inherited the first job's rank, but `require_unwritten` compared the first write with the new job's ID. The refusal then ended the
job without a placeholder.

**Fix.** The check uses the rank. If it fails with a retryable error, a restore with an inherited record stays open for the next request.

**Test.** `test_restore_keeps_a_delete_between_the_requests_for_its_job` in `tests/test_backup.py`.
