# A restore accepts a target whose settings were changed

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `sivf restore` succeeds into a collection whose settings, after a `PATCH`, differ from the backup's.

**Cause.** `PUT` also accepts a collection's initial settings, and the command does not compare the response with its request.

**Fix.** `sivf restore` compares the current settings in the response with those of the backup. `PUT` and `sivf collection create` still accept the
initial settings, because repeating an equal request must succeed.

**Cost.** None.

**Test.** `test_restore_refuses_a_target_with_patched_settings` in `tests/test_backup.py`.
