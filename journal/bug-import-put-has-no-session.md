# A delayed `PUT` of `sivf restore` recreates a dropped collection

**Found by** an independent model-run test of the fix for [delayed attempts](bug-delayed-attempt-reverts-later-change.md).

**Symptom.** An attempt that arrives after the restore and a drop creates the collection again, empty.

**Cause.** `sivf restore` and `sivf import` do not create their collection through `CreateCollectionOnce`.

**Fix.** Both do now. `sivf-import` already used the Python client's `create_collection`, which has a session.

A delayed copy of a restore's `POST /imports` had a similar effect: it replaced the job of its own retry, so the restore failed. A request now replaces a
running job only if it names it in `rank_job_id`, and the refusal supplies that ID.

**Cost.** One more request per creation, and per replaced job.

**Tests.** `test_delayed_requests_of_a_restore_have_no_effect` in `tests/test_backup.py`, and `test_delayed_put_of_an_import_does_not_outlive_a_drop` in
`tests/test_import.py`.
