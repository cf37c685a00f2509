# `sivf-import --id-column ''` overwrote rows

**Found by** an independent model-run test of the clients.

**Symptom.** With an empty value, as from an unset shell variable, the import numbered its rows from 0, replaced the rows with those IDs, and exited
with 0.

**Cause.** The reader took an empty name for none, but the check for an empty collection took it for a column.

**Fix.** `open_dataset` refuses an empty name.

**Test.** `test_empty_id_column_name_is_refused`.
