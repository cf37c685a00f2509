# `sivf-import` transposed shards with two numbers

Found by an independent model-run test of the clients (`shards_with_two_numbers_are_transposed.py`).

## Symptom

`gpu0/batch1.npy` was paired with `batch0_gpu1.parquet`, and half of the rows got other IDs.

## Cause

A shard's key had its numbers in the order of the path, without their words.

## Fix

Numbers that follow the same word correspond. If the words leave several pairings, only an explicit order selects one. The
same kind: `gpu0/` with another shard's `gpu1/` was accepted, since neither list varies in that number. The check of siblings
now covers directories and lists.

## Test

`test_numbers_that_follow_the_same_word_correspond`, `test_numbers_without_common_words_need_an_explicit_order` and
`test_directories_of_different_shards_are_refused` in `tests/python_client/test_shard_discovery.py`.

## Cost

None.
