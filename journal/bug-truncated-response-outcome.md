# The Python client reported an applied write as not applied

Found by an independent model-run test of the clients (`truncated_response_reports_applied_write_as_not_applied.py`).

## Symptom

A proxy closed the connection within the response's headers. The call failed without a retry and with
`outcome_unknown=False`, and the row was stored.

## Cause

`http.client` takes the end of the stream for the end of the headers, and returns 200 with an empty body. The dispatcher
derived `outcome_unknown` from the status alone.

## Fix

Only a node's own error response or a failure to connect shows that an attempt had no effect. A foreign 200 or 408 is
retried.

The search for the same mistake found another: aiohttp silently repeats a `PUT` or `DELETE` after a lost response, so an
applied `drop_collection` raised `NotFoundError` with `outcome_unknown=False`. That repetition is now off.

## Test

`test_response_that_is_not_a_nodes_leaves_the_outcome_unknown`,
`test_truncated_success_is_retried_with_the_same_sequence_number` and
`test_drop_whose_response_was_lost_is_not_reported_as_absent` in `tests/python_client/test_write_outcomes.py`.

## Cost

A proxy's own 4xx now has `outcome_unknown=True`. The switch is a private attribute of aiohttp, and needs version 3.11.
