# The Python client read an `IntFlag` as a list

Found by an independent model-run test of the clients.

## Symptom

An `enum.IntFlag` or `enum.Flag` as an attribute, ID or filter value raised `RecursionError`, and the empty flag became `[]`.
`IntEnum` was reported too, but was read correctly.

## Cause

Flags are iterable since Python 3.11, so `convert_value` treated them as containers.

## Fix

Every `Enum` member is converted as its `value`. This has no cost.

## Test

`test_enum_member_is_its_value_in_attributes_and_filters` in `tests/python_client/test_filter_operands.py`.
