# A filter value from `tolist()` misses the rows of its float32 column

Found by an earlier review (`docs/python.md`), and reproduced by `k12_widened_float32_misses_rows.py`. Open.

## Symptom

A float32 4.1 is stored as 4.1. `eq` and `lte` with `column.tolist()[0]`, which is 4.099999904632568, miss the row.

## Cause

`tolist()` returns a float64, which is another number than 4.1. Only a NumPy float32 in a filter stands for both forms.

## Failed attempts

Treating every exact float32 as both forms made `eq 1000000.125` match 1000000.1.

Doing so only for fractions of at least 12 digits was committed, and is undone. An independent model-run test of the clients
found that it changed float64 operands: `eq 52.5146484375` also matched 52.51465, and `gt 52.5146484375` missed that row.

No rule on the value can work. A row from a float32 4.1 must match `eq 4.1`, so it is stored like one from a float64 4.1. The
same request, `eq 4.099999904632568`, would have to match the first and not the second. Exact comparison is what 0695b4c
documents, and `np.float32(value)` selects both forms.

## Test

`test_float64_operand_is_compared_exactly` in `tests/python_client/test_filter_operands.py`.
