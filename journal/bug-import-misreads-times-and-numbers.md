# The importer stored other values than the files held

Each import below exited with 0.

| Input | Symptom | Cause | Fix |
|---|---|---|---|
| Spark's INT96 timestamp 9999-12-31 | Stored as 1816-03-29 | Arrow converts INT96 to nanoseconds, which wrap around. | Read it as microseconds, Spark's precision. |
| `id;price` with `950` and `1.200` | 1.2, and the ID `1.000` became 1 | The locales that save semicolons separate thousands with dots. | Refuse a column whose every dot could be such a separator. `--type price=float` reads decimal points. |
| Local times in a CSV, with `--time-zone` | A `keyword`, so ranges compared text | Only the conversion used the zone, and the inference did not. | Infer `timestamp`. |
| `2026-06-01 14:00:00 +0200` | The same | The pattern allowed no space before the offset. | Allow it. |

Tests: tests/python_client/test_import_types.py.
