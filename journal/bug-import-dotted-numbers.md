# `sivf-import` ignored a number after the last dot

Found by an independent model-run test of the clients (`dotted_shard_numbers_are_misordered.py`).

## Symptom

`shard.10` preceded `shard.2`, so rows got other consecutive IDs.

## Cause

The number was taken for an extension.

## Fix

Only known extensions are removed, for ordering and for pairing.

## Test

`test_number_after_the_last_dot_orders_and_pairs_shards` in `tests/python_client/test_shard_discovery.py`.

## Cost

None.
