# Python upserts timed out while their bodies made progress

Found by an independent model-run test of the clients (`python_upserts_time_out_on_slow_uplink.py`).

## Symptom

At 4 Mbit/s, 14 of 16 threads with 1 MB each failed, as did about 140 of 200 coroutines with 120 KB each.

## Cause

Progress was observed per chunk of 256 KiB, and the response timeout started while the body was in the socket's buffer.

## Fix

Both clients poll the socket's unacknowledged bytes, and the unchanged timeouts count from the last progress. Systems other than
Linux observe only completed writes.

With that alone, 24 of the 200 coroutines failed: on the saturated link, some connections stalled in every attempt. The retry
timeout of a request without any response now restarts when another request succeeds after outlasting its timeout.

## Test

`tests/python_client/test_slow_transfer.py`.

## Cost

A silent node is left up to about 0.3 s later, because of the polling. The blocking client makes a few more system calls per request.
