# `sivf-import` refused unambiguous exports

Found by an independent model-run test of the clients (`ordinary_exports_are_refused.py`).

## Symptom

Refused were Spark's `part-*.json`, IDs of type decimal(20,0), empty pandas and JSON Lines shards, empty spreadsheet columns,
and `NaN` in JSON.

## Cause

Each reader expected only the cleanest form.

## Fix

They are read.

## Test

`test_json_lines_keep_their_numbers`, `test_columns_of_both_files_of_a_pair_are_attributes` and
`test_empty_columns_and_surplus_empty_rows_of_a_spreadsheet_are_omitted` in `tests/python_client/test_import_values.py`.

## Cost

None.
