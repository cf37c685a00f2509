# A resumed `sivf-import` reported rows that it had not stored

**Found by** an independent model-run test of the clients.

**Symptom.** An import was interrupted. Then another import replaced its IDs, or a retried script deleted them. The repeated command printed "Imported
2000 rows" and stored none. After another import, `0695b4c` had started again instead.

**Cause.** A resumed job keeps its rank, so later writes win. The rows were compared only if the job had ended before the repetition.

**Failed attempt.** A notice that the import was resumed, since the manual implies the outcome. That still let a script go on with an empty
collection.

**Fix.** The command always compares the rows after a resumed job, and fails if one differs. It keeps the state file, so that no automatic retry
undoes a delete.

**Cost.** A resumed import reads all its rows back. It exits with 1 beside writers of the same IDs, although its job has succeeded.

**Test.** `test_resumed_import_reports_a_row_that_a_later_write_hides`.
