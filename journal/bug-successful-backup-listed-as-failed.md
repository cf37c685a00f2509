# Successful backups and restores leave failed jobs

**Found by** an independent model-run trial of the product.

**Symptom.** `sivf jobs`, the dashboard and `sivf_collection_jobs` report "the job was cancelled" for every backup, and a failed import for every restore that created its collection. No alert can detect a real failure.

**Cause.** `DELETE` was the only call that released a snapshot. A restore failed the placeholder job that it replaced.

**Fix.** `sivf backup` completes its output, and then calls `POST /v1/jobs/{job_id}/complete`. Only the client knows that all parts were saved. A restore's [record](restore-record.md) is no longer a visible job.

**Test.** `test_successful_backup_and_restore_leave_no_failed_job`.
