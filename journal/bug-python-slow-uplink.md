# `sivf-import` never finished a part on a slow, steady link

Found by an independent model-run test of the clients (`import_never_progresses_on_slow_uplink.py`).

## Symptom

At 2.5 MB/s, 203 MB were sent and no part arrived.

## Cause

The timeout bounded the whole body at 1 MiB/s, and four parts shared the link.

## Fix

Both clients send a large body in chunks, and the timeout applies to each. The 98 MB file now took 45 s (one run).

Slower links: [Python](bug-python-upserts-slow-uplink.md), [`sivf import`](bug-native-import-slow-uplink.md).

## Test

`tests/python_client/test_slow_transfer.py`.

## Cost

None.
