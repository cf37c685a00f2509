# A restore changes the exact searches of an untrained collection

**Found by** an independent model-run test of the operator's tools.

**Symptom.** 101 to 117 of 200 searches with `precision: exact` differ between the original and the restored collection.

**Cause.** A restore is an import, which always trains a model, so searches no longer scan every row.

**State.** Open. A fix that restores a backup without a model into one list was written and compiled, but not tested or merged in time.

**Test.** `tests/known_bugs/operations/restore_changes_exact_searches_of_untrained_collection.py`, expected to fail.
