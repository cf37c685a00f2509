# A Python write failed after a NAT had dropped the idle connections

Found by an independent model-run test of the clients (`idle_connections_exhaust_retry_timeout.py`).

## Symptom

With 5 healthy endpoints, an upsert raised `ConnectionFailedError` after 44 s, while a new client wrote at once.

## Cause

The blocking client reused idle connections of any age. Each retry waited 11 s on another endpoint's dead connection.

## Fix

Both clients reuse a connection only within 10 s, like the C++ client. After a longer pause, no attempt uses a dead connection.
If connections are dropped earlier, all have expired once the first attempt has timed out.

## Test

`tests/python_client/test_idle_connections.py`.

## Cost

A new connection, with its TLS handshake, after 10 s without a request.
