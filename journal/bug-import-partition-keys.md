# `sivf-import` dropped a partition key above a subdirectory

Found by an independent model-run test of the clients (`partition_key_lost_above_subdirectory.py`).

## Symptom

Refreshing `export/country=de` replaced its rows without `country`.

## Cause

The search for keys started at the files' common directory.

## Fix

It starts at the arguments' common directory. A key further up may be no partition (`run=1/data`), so it becomes a column
only if the collection declares it or `--attributes` names it. The two paths of a pair must agree in all keys.

## Test

`test_partition_key_above_a_subdirectory_is_a_column` and `test_unequal_partition_keys_above_the_arguments_are_refused` in
`tests/python_client/test_shard_discovery.py`; `test_import_uses_the_types_and_partition_keys_of_its_collection` in
`tests/python_client/test_import_values.py`.

## Cost

None.
