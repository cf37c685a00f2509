# A failed restore cannot be repeated after a write

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A client upserts a row during a restore, as the manual permits, and the restore is interrupted. The repeated command refuses and advises
deleting the collection, which would discard the acknowledged write.

**Cause.** `sivf restore` refuses any target that has rows, including those written during its own earlier attempt.

**Fix.** A restore sends a `restore_token`, the digest of its backup's checksums. When its job fails or is cancelled, the state machine moves the record
to a placeholder job. A job with the same token takes over the record of the placeholder or of an unpublished attempt, and skips the check for rows.
Merely accepting rows would have undone the deletes and upserts since the first attempt.

An independent model-run test of this fix noted that a restore which was refused after a write left a placeholder too, whose record lacked that
write. A refusal now leaves none.

Another such test found that a second restore of the same backup replaced the first one's job before it had verified its files, so a corrupt copy failed
both. The server now refuses a request that does not name the running job. The command then verifies first, which is safe because it inherits the earlier
rank. `test_restore_of_a_corrupt_copy_leaves_a_running_restore` shows it.

**Cost.** The placeholder records writes until it expires after an hour; a collection with rows is then refused again. It is also refused if the record
exceeded its limits, or if the first attempt ended before it had a job.

**Test.** `test_repeated_restore_keeps_the_writes_since_its_first_attempt` in `tests/test_backup.py`.
