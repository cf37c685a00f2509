# `sivf-import` imported a file twice

Found by an independent model-run test of the clients (`file_reached_twice_is_imported_twice.py`).

## Symptom

A link, a repeated argument or `a.parquet.bak` duplicated rows.

## Cause

Only directories were tracked, and any name with Parquet content counted.

## Fix

Files are tracked by device and inode. Names of backups and unfinished files in a directory are refused.

## Test

`test_file_that_is_reached_twice_is_refused` and `test_copy_beside_the_shards_is_refused_unless_it_is_named` in
`tests/python_client/test_shard_discovery.py`.

## Cost

None.
