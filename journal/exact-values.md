# A number means its exact value

## Problem

The Python client stored a float32 as its shortest decimal, so that 4.1 matched `eq 4.1`. `tolist()` widens the same value to
4.099999904632568, so filters guessed from the digit count whether a float64 had been a float32. Each guess had wrong answers:
`gt 52.5146484375` missed 52.51465, a widened float16 missed its own row, and 74448896 was stored as 74448900. Three earlier fixes
only moved the boundary ([1](bug-widened-float32-filter.md), [2](bug-whole-float32-is-shortened.md), [3](bug-arrow-float32-filter.md)).
A value does not carry its former width. A column's declared type does.

## Decision

The clients send exact values. `ConvertToKey` on the server is the one function that rounds, for rows and filters alike.

| Question | Chosen | Rejected |
|---|---|---|
| Key of a `float32` | That of the equal float64, so the tail, the columns and the matcher are unchanged | 4-byte keys, which save 4 bytes per distinct value |
| Decimal text to float32 | Through float64, as NumPy and gRPC do | Directly: near a tie, HTTP and gRPC would store different values |
| Returned value | Exact: 4.099999904632568 | 4.1, which as a float64 does not equal the caller's float32 |
| Digits of a `timestamp` beyond microseconds | Rounded down | Refused: pandas and Go produce nanoseconds |
| An aware datetime for a `keyword` | Sent in UTC. `+` sorts before `.`, so the texts of `isoformat` are ordered as their instants, and rows written in UTC keep their text. | Refused, which needs the schema before each write and search |
| A Parquet timestamp without a zone | Refused, unless `--time-zone` is given | Assuming UTC, which silently shifts local times |

`absl::ParseTime` accepts more than RFC 3339, such as `infinite-future`, so the syntax is checked first.

Two traps came from reading the callers. A restore writes the returned text of a timestamp, which can be longer than the written
one, so the 4,096 bytes of a row count each timestamp as 27. A resumed import compares the stored rows with the files, so the importer
produces values in their stored form.

## Cost

CPU time for 200,000 rows, as the range of three runs on a loaded machine, old and then new:

| Step | Before | After |
|---|---|---|
| Converting a float32 column for `upsert` | 0.56–0.67 s | 0.17–0.23 s |
| Opening a CSV file of four columns, which now [counts its invalid cells](bug-import-invalid-cell-makes-keyword.md) | 0.23–0.31 s | 0.32–0.54 s |
| Reading it, which now checks for codes | 0.67–0.76 s | 0.83–0.91 s |

A float32 4.1 in a `float` attribute, or a float16 4.1 in any, no longer matches `eq 4.1`.

## Tests

`tests/test_attribute_types.py`, `tests/python_client/test_exact_values.py` and `test_import_types.py`.
