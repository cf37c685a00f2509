# An Arrow float32 scalar in a filter missed the rows from `to_pylist()`

Found by a model-run test of the clients (case 2 of `float32_filter_misses_own_row.py`). Its other cases are
[widened operands](bug-widened-float32-filter.md).

## Symptom

`eq table["price"][0]` missed a row that was stored as 4.099999904632568, although a NumPy float32 matched it.

## Cause

Only a bare NumPy scalar stood for both forms of a float32.

## Fix

An Arrow scalar or an array of no dimensions is unwrapped first. It then counts as two of a filter's values.

## Test

`test_wrapped_float32_operand_matches_both_forms` in `tests/python_client/test_filter_operands.py`.
