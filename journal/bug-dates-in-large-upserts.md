# `upsert` accepted a date in 10,000 rows and refused it in 10,001

Found by an independent model-run test of the clients (`upsert_accepts_dates_only_in_small_calls.py`).

## Symptom

A date or UUID for a keyword was stored by a call of one request, and refused by a call of two.

## Cause

orjson encodes them as strings, but the check before several requests saw the objects.

## Fix

They are converted to their strings first.

## Test

`test_date_and_uuid_are_strings_in_an_upsert_of_several_requests` in `tests/python_client/test_filter_operands.py`.

## Cost

None.
