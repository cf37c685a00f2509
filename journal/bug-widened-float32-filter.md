# A filter value from `tolist()` missed the rows of its float32 column

Found by an earlier review (`docs/python.md`), and reproduced by `k12_widened_float32_misses_rows.py`.

## Symptom

A float32 4.1 is stored as 4.1. `eq` and `lte` with `column.tolist()[0]`, which is 4.099999904632568, missed the row.

## Cause

Only a NumPy float32 in a filter stood for both forms.

## Fix

So does a float that float32 holds exactly, if it is a fraction of at least 12 digits.

The first idea, to treat every exact float32 so, gives wrong answers on float64 data: `eq 1000000.125` would match 1000000.1,
and the timestamp 1700009984.0 would match 1700010000. Widened values with fewer digits (most of those above 250,000, and
float16) cannot be told from such numbers, and keep their exact meaning. So does a plain 4.1, which does not match a row that
was stored widened.

## Test

`test_widened_float32_matches_its_row_and_an_exact_fraction_only_itself` in `tests/python_client/test_filter_operands.py`.

## Cost

A widened value counts as two of a filter's values, and also matches a float64 row that equals its shortest float32 decimal.

## What remains

Independent model-run tests of the clients found both limits of this rule. A float64 operand of at least 12 digits that float32 holds
exactly also stands for the shorter decimal: `gt 52.5146484375` misses a row with 52.51465. And a widened float16, or a widened float32
with fewer digits, still misses its row.

No rule on the value can close both. A row from a float32 4.1 must match `eq 4.1`, so it is stored like one from a float64 4.1, and
`eq 4.099999904632568` would have to match the first but not the second. The rule was removed for a time, and restored: without it
nearly every value from `tolist()` misses its row, while its own error needs a row at one particular value.

[Exact values](exact-values.md) later fixed both; see `tests/python_client/test_exact_values.py`.
