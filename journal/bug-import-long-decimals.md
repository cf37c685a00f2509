# `sivf-import` rounds long decimals

Found by an independent model-run test of the clients.

## Symptom

`12345678901234567.5` in a CSV file is read as 12345678901234568.0, and `1e-400` as 0. JSON Lines and Parquet decimals are
rounded too. Only whole numbers without an exponent are compared with their float.

## A refusal, undone

Commit 8410f9f refused a number unless its float printed as it at some precision. A second test found that this refused ordinary
files, even for a declared `float`: SQL quotients such as `4.3333333333333333`, Parquet `decimal(38,18)` quotients, timestamps with
nanoseconds, and the output of pandas `to_json(double_precision=15)`. No option imported them as numbers.

That was worse than the rounding, so the refusal was undone. A decimal becomes the nearest float64, as documented. Declare the
attribute as `keyword` to keep every digit of a text file.

## Test

`test_computed_decimal_text_becomes_the_nearest_float` and the three tests after it in `tests/python_client/test_import_values.py`.
