# `search_batch(k=None)` raised `TypeError`

Found by an independent model-run test of the clients.

## Symptom

The call raised `TypeError` instead of `InvalidArgumentError`, as did a search with a string as `timeout_ms`.

## Cause

The client computed with both arguments before the server could check them.

## Fix

The client first checks that they are numbers.

## Test

`tests/python_client/test_search_arguments.py`.

## Cost

None.
