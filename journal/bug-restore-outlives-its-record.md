# A repeated restore undoes acknowledged deletes

**Found by** independent model-run tests of the operator's tools and of the product's reports.

**Symptoms.** In each case, a restore has failed or stalls, and clients write to the restoring collection.

1. The operator restores the preceding backup, because the latest one is truncated. All deleted rows exist again.
2. After 257 updates by filter the restore fails, and its repetition revives the deleted rows, or is refused for good.
3. The operator cancels the job that the failed restore has left, or waits an hour. The repetition revives them too.
4. After 2 or 3, any import ends `restoring`, and searches are answered without the backup's rows.
5. After a `PATCH` that adds an attribute, every repetition is refused, with the advice to delete the collection.

**Cause.** The record of writes belonged to a job, which could end before the state did, and which only one `restore_token` inherited. For 5, the command required the backup's exact settings.

**Fix.** [The collection owns the record](restore-record.md). For the backup that started the state, the command compares only the settings that `PATCH` cannot change, and an explicit `--replication-factor`.
A first version did so for every backup, and an independent model-run test showed that another backup then silently lost its settings. It now needs equal ones, and declares its further attributes.

**Tests.** `tests/test_restore_record.py`, `RestoreRecordTest`, and `EditSimulationTest.WritesWinOverRepeatedAndCompetingRestores`, which runs cancelled, expired, failed and competing restores beside all five writes, imports and faults.

**Changed test.** `test_repeated_restore_keeps_the_writes_since_its_first_attempt` required that another backup is refused after a failed restore. It now requires that the writes win over either backup.
