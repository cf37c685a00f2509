# `--metadata` dropped the attribute columns of a Parquet vector file

Found by an independent model-run test of the clients (`metadata_option_drops_vector_file_columns.py`).

## Symptom

The rows lacked `category`.

## Cause

The default attributes came from the metadata file alone.

## Fix

They come from all sources of a shard.

## Test

`test_columns_of_both_files_of_a_pair_are_attributes` in `tests/python_client/test_import_values.py`.

## Cost

A command that relied on the omission needs `--attributes`.
