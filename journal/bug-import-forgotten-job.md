# A resumed `sivf-import` undid later writes once its job was forgotten

Found by an independent model-run test of the clients (`resumed_import_with_expired_job_undoes_writes.py`).

## Symptom

The command was interrupted while building. After 128 later jobs its repetition imported everything again, so a deleted row
returned.

## Cause

404 for the job counted as a failure, but a collection also forgets jobs that succeeded.

## Fix

The state records the commit before it is sent. A forgotten job is then treated as in [an old state
file](bug-import-old-state-file.md). The files' status change times matter only while parts are uploaded, so a `chmod` does
not repeat a published import either.

## Test

`test_state_of_a_published_import_succeeds_only_while_its_rows_are_stored` in `tests/python_client/test_file_import.py`.

## Cost

If the job failed and was forgotten, or the collection was recreated, the user must delete the state file.
