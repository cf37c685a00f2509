# `sivf restore` continues in a later collection of its name

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The collection is dropped between the restore's `PUT` and its job. A `cosine` backup is restored under `l2`, or into another client's
collection, with exit status 0.

**Cause.** The restore checked the settings, and the importer then resolved the name again and created an absent collection with defaults.

**Fix.** For a restore, the importer creates nothing, and checks the settings after the job exists. A job that publishes proves that its collection existed
during that check.

**Cost.** One more `GET`.

**Test.** `test_restore_fails_if_its_new_collection_is_dropped` in `tests/test_backup.py`.
