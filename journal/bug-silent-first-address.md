# A silent first address of a host name hid the others

Found by an independent model-run test of the code's assumptions (`connect_never_tries_second_address.py`).

## Symptom

`sivf search`, `status` and `collection list` timed out, although two of the name's three addresses served.

## Cause

Asio's `async_connect` advances only after an error, and every retry started at the first address.

## Fix

`ConnectToAnyEndpoint` starts the next address after 250 ms or a failure, as in RFC 8305, and keeps the first connection.
Node RPC and the etcd gateway use it too.

Not covered: a paused process whose kernel still accepts connections at the first address.

## Test

`src/rpc/tcp_socket_test.cc`.

## Cost

None.
