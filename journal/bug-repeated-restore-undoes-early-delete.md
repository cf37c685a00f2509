# A repeated restore undoes the delete that refused its first attempt

**Found by** an independent model-run test of the fix for elections, from a lead of an independent model-run test of the operator's tools.

**Symptom.** A client deletes a row after a restore has created the collection, but before its job exists. The restore is refused, or killed. Its repetition
succeeds, and the row exists.

**Cause.** Only the attempt that created the collection sent `require_unwritten`. Nothing recorded that the collection's writes had followed the start of a restore.

**Fix.** The restore sends its `restore_token` with the creation, and the catalog entry keeps it. The coordinator applies `require_unwritten` to every job with that token.
The record is atomic with the creation, so it also covers a killed attempt, a refusal that was never committed, and a placeholder that has expired.

**Rejected.** Sending the condition always would refuse a target whose rows were deliberately deleted, which both earlier releases accept. A record written by the refusal would miss a killed attempt.

**Cost.** `PUT` and the catalog entry have one more optional field. After such a write, the collection must be deleted before the restore is repeated.
During an upgrade, a restore is now refused before it creates the collection, since the checkpoint of an older release would count as a write.

**Limit.** If another client creates the collection while the restore verifies its files, the entry has no token. That attempt is refused after a write, but a repetition
ranks as of its own start, like any restore into an existing collection.

**Tests.** In `tests/test_backup.py`, both cases of `test_repeated_restore_undoes_no_delete_that_preceded_its_first_job` fail without the fix.
`test_restore_accepts_a_target_whose_rows_were_deleted` checks the rejected alternative's regression.
