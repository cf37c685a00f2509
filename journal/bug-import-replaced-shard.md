# `sivf-import` imported a prefix of a replaced shard

Found by an independent model-run test of the clients (`shard_replaced_during_opening_is_truncated.py`).

## Symptom

10 of the new file's 25 rows were stored.

## Cause

Sizes and modification times were taken after all headers were read.

## Fix

A file's version is taken before its first read, and compared after every batch and before the commit. It includes the status
change time.

## Test

`test_file_replaced_after_its_header_was_read_is_refused` in `tests/python_client/test_import_values.py`.

## Cost

A `chmod` or a new hard link during an import also fails it.
