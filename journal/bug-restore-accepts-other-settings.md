# A restore accepts a target whose settings were changed

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `sivf restore` succeeds into a collection whose settings, after a `PATCH`, differ from the backup's.

**Cause.** `PUT` also accepts a collection's initial settings, and the command does not compare the response with its request.

**State.** Open. A fix that makes `sivf restore` and `sivf collection create` compare the current settings was written and compiled, but not tested or
merged in time.

**Test.** `tests/known_bugs/operations/restore_accepts_target_with_other_settings.py`, expected to fail.
