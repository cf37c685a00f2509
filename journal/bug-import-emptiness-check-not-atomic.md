# Two restores merge, and two imports with default IDs overwrite each other

**Found by** independent model-run tests of the operator's tools and of the clients.

**Symptom.** After SIGHUP ended one `sivf restore`, a second printed "Restored 55000 rows", but the collection had 60,000. Two overlapping imports of
100,000 rows with default IDs both exited with 0, and 100,000 rows were stored.

**Cause.** The commands check only at their start that the target is empty, and ignore an unpublished import. SIGHUP does not cancel the job.

**Fix.** The jobs of restores and of imports with default IDs are exclusive. The server checks emptiness at or after their creation, and the log entry that
publishes an import fails every exclusive job that is later, or any exclusive job if the published one is exclusive too. Requiring emptiness at
publication would have failed restores beside writes. `sivf-import` creates its job before it knows the IDs, so it passes that job's record to an
exclusive one with `rank_job_id`.

An independent model-run test of this fix found that the exclusive job still ranked by its own ID among the imports, and so overwrote one that
was created in between. It now inherits `rank_index` (`CollectionStateTest.ImportWithInheritedRankYieldsToImportsSinceThen`).

**Cost.** Exclusive jobs need state version 2 on all nodes, so they get 503 during a rolling upgrade.

**Tests.** `test_restore_fails_once_another_restore_is_published` in `tests/test_backup.py`, and `test_second_of_two_imports_with_default_ids_is_refused`
in `tests/test_import.py` and `tests/python_client/test_file_import.py`.
