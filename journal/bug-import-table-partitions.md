# `sivf-import` imported the deleted rows of a part of a Delta or Iceberg table

Found by an independent model-run test of the clients (`table_format_partition_imports_deleted_rows.py`).

## Symptom

160 rows were stored for 60 live ones.

## Cause

The table's log was looked for only below the arguments.

## Fix

All ancestors of each Parquet file are checked, as named and with links resolved. Spark's `_spark_metadata` counts as a log.

## Test

`test_part_of_a_table_with_a_log_is_refused` in `tests/python_client/test_shard_discovery.py`.

## Cost

A Spark stream's output is refused.
