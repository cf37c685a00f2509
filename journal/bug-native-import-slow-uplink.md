# `sivf import` uploaded no part on a slow, steady link

Found by an independent model-run test of the clients (`native_import_times_out_on_slow_uplink.py`).

## Symptom

An import of 31 MB at 4 Mbit/s failed after 100 s. `sivf restore` uploads with the same code.

## Cause

Up to 16 parts share the link. Each attempt had 45 s and each part 100 s, whatever its progress.

## Fix

The HTTP client polls the socket's unacknowledged bytes. The time until their last change counts towards neither limit. Only a
part's first 8 attempts extend its 100 s, so a part that always fails still ends the import. The 31 MB took 67 s (one run).

Not changed: a node closes a connection below 64 KiB per 30 s, which is about 280 kbit/s for 16 parts.

## Test

`ClusterClientTest.RetriesAnUploadWhoseProgressOutlastsTheDeadline` and `AbandonsAnUploadWithoutProgress`.

## Cost

One `ioctl` per upload and 100 ms. The 45 s for a silent node start once its kernel stops accepting bytes.
