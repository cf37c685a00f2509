# A DataFrame as the operand of `in` was read as its column names

Found by an independent model-run test of the clients (`filter_in_reads_dataframe_column_names.py`).

## Symptom

`not in` returned the blocked rows, without an error.

## Cause

Iterating over a pandas DataFrame yields its column names.

## Fix

Any container whose type has `columns` is refused where a sequence of values is expected.

## Test

`test_table_is_refused_as_the_operand_of_in` in `tests/python_client/test_filter_operands.py`.

## Cost

None.
