# A second `sivf-import` cancelled the first one's job

Found by an independent model-run test of the clients (`parallel_imports_cancel_each_other.py`).

## Symptom

Of two imports of different files from one directory, the first failed.

## Cause

They shared a state file, and a job with another digest counts as outdated.

## Fix

A hidden file names the paths that own the default state file. An import of other paths uses a name with their hash.

The first fix always put the hash in the name, which broke scripts that wait for the documented name.

## Test

`test_import_of_other_files_does_not_cancel_an_unfinished_job` in `tests/python_client/test_file_import.py`.

## Cost

None.
