# A write did not replace its obsolete session while a node was down

Found by an independent model-run test of the clients (`session_not_replaced_while_a_node_is_down.py`).

## Symptom

10 of 30 clients failed with "open a new session".

## Cause

A refused connection counted as an attempt that may have been applied.

## Fix

Both transports report a failure to connect as such.

## Test

`test_refused_connection_was_certainly_not_applied` and `test_invalid_session_is_replaced_after_a_refused_connection` in
`tests/python_client/test_write_outcomes.py`.

## Cost

None.
