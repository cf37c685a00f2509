# One shard without values made `sivf-import` round another's integers

Found by an independent model-run test of the clients (`int64_attribute_is_rounded_by_another_shard.py`).

## Symptom

Two 64-bit seller IDs were stored as the same float.

## Cause

pandas saves a column of NaN as float64, which widened the attribute to `float`, and nothing checked the conversion.

## Fix

A float64 column without values fits every type. An integer that a `float` attribute would round is refused, whether the type
was inferred or declared.

## Test

`test_integers_are_not_rounded_because_of_another_shard` in `tests/python_client/test_import_values.py`.

## Cost

Each float64 column is read up to its first value when a file is opened.
