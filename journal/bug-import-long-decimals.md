# `sivf-import` rounded long decimals

Found by an independent model-run test of the clients.

## Symptom

`12345678901234567.5` in a CSV file was read as 12345678901234568.0, and `1e-400` as 0. JSON Lines and Parquet decimals were
rounded too. Long strings of digits alone were reported as well, but already became keywords.

## Cause

Only whole numbers without an exponent were compared with their float.

## Fix

`convert_decimal` refuses a number unless its float prints as it, in the shortest form or with as many digits.

Rejected: a limit of 17 digits, which refuses the `%.18e` of `numpy.savetxt` and accepts `9.007199254740993e+15`.

## Test

`test_decimal_text_that_a_float_would_round_is_refused` and the two tests after it in `tests/python_client/test_import_values.py`.

## Cost

Results of decimal arithmetic, such as `3.3333333333333333`, must be cast to float64 before the export. Each float in text is
printed once more per read.
