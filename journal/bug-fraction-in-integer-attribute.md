# A fraction was accepted for an `integer` attribute

Found by an independent model-run test of the API (`fraction_is_stored_in_integer_attribute.py`).

## Symptom

4503599627370497.5 was stored as 4503599627370498, and 1e-400 as 0.

## Cause

The test for a fraction ran after the rounding to float64.

## Fix

The decoders, which see the exact value, turn a whole number below 2^53 into an integer. The schema refuses every float for
an `integer`. Filters take the same path.

## Test

`src/api/http/attribute_decoding_test.cc`. Two cases of `schema_test.cc` now pass their floats through `MakeExactNumber`, as
the decoders do.

## Cost

None.
