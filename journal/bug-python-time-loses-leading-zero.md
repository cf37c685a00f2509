# A time lost the leading zero of its fraction

**Found by** an independent model-run test of the clients.

**Symptom.** 12:00:00.050000 was stored as `12:00:00.50000`, which affects 9% of clock readings.

**Cause.** orjson 3.13.0 formats a `datetime.time` so.

**Fix.** `convert_value` uses `isoformat()`, for attributes and filter operands.

**Test.** `test_time_keeps_the_leading_zeros_of_its_fraction`.

**Cost.** Rows that were stored with the wrong text must be written again.
