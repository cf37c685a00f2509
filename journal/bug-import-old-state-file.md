# A repeated `sivf-import` reported rows that had been deleted

Found by an independent model-run test of the clients.

## Symptom

The command printed "Imported" at once and stored nothing.

## Cause

The state file of a killed run named a job that had succeeded long before.

## Fix

In that case the command compares the stored rows with the files, and fails if one differs.

Rejected: importing again, which would undo the writes made since for a user who only meant to resume.

## Test

`test_state_of_a_published_import_succeeds_only_while_its_rows_are_stored` in `tests/python_client/test_file_import.py`.

## Cost

Such a run reads all rows back once.
