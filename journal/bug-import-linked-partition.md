# `sivf-import` dropped a partition key behind a symbolic link

Found by an independent model-run test of the clients (`partition_key_lost_behind_symbolic_link.py`).

## Symptom

A refresh through `germany -> export/country=de` replaced the rows without `country`.

## Cause

Keys came from the unresolved path alone.

## Fix

They also come from the resolved path.

## Test

`test_partition_key_above_a_subdirectory_is_a_column` in `tests/python_client/test_shard_discovery.py`.

## Cost

None.
