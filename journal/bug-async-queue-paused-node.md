# `AsyncClient` kept sending queued requests to a failed node

Found by an independent model-run test of the clients (`async_queue_keeps_sending_to_paused_node.py`).

## Symptom

With one node paused, 4,000 small upserts took 66 s, and a search beside them 43 s.

## Cause

A call selected its endpoint before it waited for one of 256 slots, which all endpoints shared.

## Fix

Each endpoint has its own slots. An attempt that had to wait is handed back to its operation, which changes an excluded
endpoint, restarts the attempt's clock and tests the retry timeout. The script's upserts now took 12 s, one timeout, and the
search 0.0 s (one run).

Holding a slot for a whole call was rejected: calls that wait for jobs would block all others.

## Test

`test_postponed_attempt_avoids_a_node_that_failed_meanwhile` and
`test_postponed_retry_does_not_start_after_the_retry_timeout` in `tests/python_client/test_write_outcomes.py`.

## Cost

While a node is down, its share of the 256 slots is unused.
