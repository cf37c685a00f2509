# A restore or import that creates its collection undoes acknowledged writes

**Found by** independent model-run tests of the operator's tools and of the clients.

**Symptom.** Upserts and deletes acknowledged before the command's job exists are undone, and the command exits with 0. Five restores overwrote 35 to
40 upserts; with a paused first endpoint, one restore undid 3,000 to 4,200 writes.

**Cause.** Writes outrank an import only from the creation of its job. `sivf restore`, `sivf import` and `sivf-import` create the job some calls after
the collection, and the importers accept a collection that appeared while they checked their rows.

**Fix.** A command that found no collection sends `require_unwritten`. The state keeps the index of its first write, and the coordinator cancels and
refuses a job that follows it. That check is outside the state machine, because an older checkpoint lacks the index. Ranking the job at index 0 cannot
work: no delete is recorded before a job or a segment exists.

**Cost.** The command is refused if a writer is faster than its job. Checkpoints have one more field, which older releases ignore.

**Tests.** `test_restore_is_refused_after_a_write_between_its_collection_and_its_job` in `tests/test_backup.py`, and
`test_import_is_refused_after_a_write_to_a_collection_that_was_absent` in `tests/test_import.py` and `tests/python_client/test_file_import.py`.
