# `search_batch` applied an iterator in a filter only to its first request

Found by an independent model-run test of the clients (`search_batch_exhausts_filter_iterator.py`).

## Symptom

476 of 1,500 queries returned excluded rows.

## Cause

The filter was converted for each request, and the first conversion exhausted the iterator.

## Fix

The options are converted once per call.

## Test

`test_iterators_in_a_filter_apply_to_every_request_of_a_batch` in `tests/python_client/test_filter_operands.py`.

## Cost

None.
