# `sivf import` accepted the ID files of other shards

Found by an independent model-run test of the clients (`native_import_accepts_other_shards_ids.py`).

## Symptom

Rows were stored under other rows' IDs: for a single pair, for names with a time, and for names with two numbers.

## Cause

A pair was refused only if all varying tokens of the ID file equalled those of another vector file.

## Fix

The numbers and words that vary in both lists must be equal in each pair and, if both lists are numbered, identify it. The
first and last pairs are also compared with their siblings on disk.

The first attempt required equal numbers. It refused vector files that are named by their first row beside ID files that are
named by index, as `tests/test_import.py` has them. Numbers that start equally and have the same order are therefore
accepted.

## Test

Three tests in `src/formats/shard_names_test.cc`.

## Cost

Lists that are numbered from 0 and from 1 are refused, as by `sivf-import`.
