# An import without IDs took a restoring collection for empty

**Finder.** An independent model-run test of the operator's tools.

**Symptom.** After a failed restore, `sivf import` without IDs succeeded. The repeated restore succeeded too, but its rows 0 to 99 were replaced by the import's.

**Cause.** `require_empty` tested only the row count, which is 0 until a restore publishes.

**Fix.** It also refuses a `restoring` collection, unless the job is a restore.

**Cost.** None.

**Test.** `test_unfinished_restore_refuses_an_import_that_requires_no_rows`.
