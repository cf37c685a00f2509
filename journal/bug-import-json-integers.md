# `sivf-import` rounded 64-bit integers of JSON Lines

Found by an independent model-run test of the clients (`jsonl_uint64_attribute_is_rounded.py`).

## Symptom

One hash of at least 2^63 made the whole column float64, and `eq` matched other rows.

## Cause

Arrow's JSON reader converts such a column to float64, and cannot read a number as text.

## Fix

The standard library's parser keeps each number's text, which follows the rules of [text types](bug-import-text-types.md).
Such a column becomes `keyword`, and such IDs are exact.

## Test

`test_json_lines_keep_their_numbers` in `tests/python_client/test_import_values.py`.

## Cost

Opening and twice reading 200,000 lines of four fields took 6.4, 6.6 and 5.6 s of CPU, against 0.9, 1.4 and 1.1 s
(alternating, on a loaded machine).
