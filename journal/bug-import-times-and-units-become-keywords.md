# Times and numbers with units silently became keywords

**Found by** model-run tests of the connectors and of a trial deployment. The units were [left open](bug-import-invalid-cell-makes-keyword.md) by an earlier fix.

**Symptom.** Three kinds of column became a `keyword`, so that range filters compared text:

- Local times in CSV with one invalid cell, despite `--time-zone`. A filter matched 1 row instead of 120.
- RFC 3339 strings in Parquet. A filter missed 20 of 120 rows, and returned 10 earlier ones.
- CSV cells that all have a unit, such as `$4`.

**Cause.** The check for mixed columns counted only plain numbers and times with an offset, and examined only text files.

**Fix.** Each is refused until `--type` or the collection states the type. Times without an offset count too: a later model-run test deleted 21 rows too many, since the space in `2026-06-02 03:00` sorts before a `datetime`'s `T`. A number counts with a currency, a percent sign or a common unit.
Any letters beside a number would have refused names such as `s3`, `12B` and `2XL`, so the units are a list, and a column with another one still becomes a `keyword`.
Strings of Parquet and of partitions are judged by each file's first 4,096 rows with a value. They are refused and not converted, because a `timestamp` does not return the writer's text.

**Cost.** CPU time in ms to open three columns, as the best of three, in three alternating runs:

| File | Before | After |
|---|---|---|
| CSV, 1,000 rows | 16, 15, 13 | 15, 20, 14 |
| CSV, 1M rows | 4,180, 3,815, 4,618 | 3,730, 4,325, 4,419 |
| Parquet, 1,000 rows | 3, 3, 3 | 5, 6, 4 |
| Parquet, 1M rows | 3, 5, 4 | 7, 7, 9 |

**Test.** `tests/python_client/test_ambiguous_columns.py`.
