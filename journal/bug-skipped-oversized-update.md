# An acknowledged update skipped a row that would exceed 4,096 bytes

**Symptom.** `/update` answered 200 and left such a row unchanged. A read before the write refused some cases, but not updates by filter,
scalars that add a field, unreachable rows, rows that grew concurrently or rows of an open import.

**Cause.** The log acknowledges an edit without seeing segment rows, and `ApplyPatch` enforced the limit later, when nobody could be told.

**Fix.** Every update applies, and the preceding read is gone. The limit of 4,096 bytes is now that of a request.

- Buffers need a bound on a stored row. The state machine keeps each attribute's largest patched size in the schema (`max_added_bytes`).
  Each attribute of a row is from one upsert or from a patch, so 4,096 plus their sum is a bound, and `GetMaxAttributeRecordBytes` returns it.
  A collection without updates keeps its former bound. A price feed changes the manifest once.
- An import accepts larger rows, so a restore does. Before it logs such a part, the coordinator raises the same maxima.
- Above a bound of 8,192 bytes, the row limits of reads with attributes fall in proportion, with a 400 that states the limit.
  The maxima never fall; a copy into a new collection resets them.

Two options were rejected without a measurement:

- **Refusing a patch above a fixed bound.** A restore must accept any stored rows, and so could start above it. Two large arrays, even in different rows,
  would also block every later new attribute, a price included.
- **The bound of the declared types alone.** It needs no state, but 64 keywords would make segments and batches 16 times smaller in collections that never update.
  Only the restore of a stream uses it, to size its parts, since it cannot see the rows in advance.

**Tests.** `tests/test_large_updates.py`, and the export and import of such a row in `tests/python_client/test_export.py`.
They replace the expected failure, and the test that an update by ID beyond the limit is refused.
