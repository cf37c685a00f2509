# `sivf restore` of release 0.3.0 leaves a collection unreadable

**Found by** an independent model-run test of the operator's tools.

**Symptom.** That command restores an empty backup into an existing collection, or is refused for other settings. All reads then get 503 until a `PATCH`.

**Cause.** It creates its job before these checks and cancels it afterwards. Since release 0.4.0, the job starts the restoring state, which a cancellation must not end.

**Fix.** Its request is refused with 400 where it would start that state. It is recognized by `restore_token` with `require_empty: false` and without `idle_timeout_ms`.

**Rejected.** Requiring a new field would also refuse the command of 0.4.0 and direct HTTP calls. Ending the state at a cancellation without parts would answer reads after a truncated stream.

**Test.** `test_request_of_release_0_3_0_leaves_an_existing_collection_readable`.
