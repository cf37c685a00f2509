# Range filters on aware datetimes returned wrong rows

**Symptom.** With a `keyword` attribute, `gte` 11:30 UTC matched 13:00+02:00 and missed 09:00-04:00.

**Cause.** The Python client sent each datetime with its own offset, and keywords are compared by bytes. The importer also made a
text column of such times a `keyword`.

**Fix.** The client converts an aware datetime to UTC, and refuses an aware time of day. The type `timestamp` compares instants, and the
importer infers it. See [exact-values.md](exact-values.md). Strings that a caller writes to a `keyword` remain text.

**Test.** `test_aware_datetimes_are_compared_as_instants` in `tests/python_client/test_exact_values.py`.
