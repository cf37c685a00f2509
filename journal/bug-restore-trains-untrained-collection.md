# A restore changes the exact searches of an untrained collection

**Found by** an independent model-run test of the operator's tools.

**Symptom.** 101 to 117 of 200 searches with `precision: exact` differ between the original and the restored collection.

**Cause.** A restore is an import, which always trains a model, so searches no longer scan every row.

**Fix.** A backup without a model is imported with `list_count` 1, so every search scans all rows. Its `trained_row_count` is 1, which an import now
also applies to a model that it trains, so retraining is due at the row count of a first training. Restoring through upserts would not be atomic, and
would overwrite concurrent writes.

**Cost.** Searches of the restored collection scan all rows, as those of the original did. It has a model, so with `auto_compaction` off it takes a
train job, not a compaction, to get more lists.

**Test.** `test_restore_keeps_exact_searches_of_an_untrained_collection` and `test_restored_untrained_collection_is_trained_at_20000_rows` in
`tests/test_backup.py`.
