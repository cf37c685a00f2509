# An integer attribute accepted a `Decimal` with a fraction

Found by a model-run test of the clients (`decimal_fraction_is_stored_in_integer_attribute.py`).

## Symptom

`Decimal("1.000000000000000001")` was stored as the integer 1. Over HTTP that number is refused.

## Cause

The client rounded it to a float, which was whole, before anything checked its type.

## Fix

Such a value is sent with all its digits (`RoundedFraction`), and the client's own check refuses it too. A `float` attribute
still rounds it. This has no cost.

## Test

`test_decimal_with_a_fraction_is_a_float_but_no_integer` in `tests/python_client/test_containers.py`.
