# gRPC dropped writes whose identity had no sequence number

Found by an independent model-run test of the clients (`grpc_identity_without_sequence_number_drops_writes.py`).

## Symptom

Four writes were acknowledged, and only the first applied.

## Cause

The field has no presence, so each had the number 0 and counted as a retry.

## Fix

gRPC refuses the number 0. An `optional` field would refuse the same requests, since existing clients do not send a 0.

## Test

`src/api/grpc/grpc_identity_test.cc`.

## Cost

A gRPC client that counts from 0 must start at 1.
