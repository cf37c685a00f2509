# A repeated restore undoes the delete that refused its first attempt

**Found by** an independent model-run test of the fix for elections, from a lead of an independent model-run test of the operator's tools.

**Symptom.** A client deletes a row after a restore has created the collection, but before its job exists. The restore is refused. Its repetition
succeeds, and the row exists.

**Cause.** Only a restore that creates its collection sends `require_unwritten`, and the refusal keeps no record.

**State.** Open. No fix was attempted. Sending the condition always would also refuse a target whose rows were deliberately deleted.

**Test.** `tests/known_bugs/log/repeated_restore_undoes_early_delete.py`, expected to fail.
