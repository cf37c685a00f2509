# A failed restore cannot be repeated after a write

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A client upserts a row during a restore, as the manual permits, and the restore is interrupted. The repeated command refuses and advises
deleting the collection, which would discard the acknowledged write.

**Cause.** `sivf restore` refuses any target that has rows, including those written during its own earlier attempt.

**State.** Open. A fix was written and compiled, but not tested or merged in time.

**Test.** `tests/known_bugs/operations/failed_restore_is_not_repeatable_after_a_write.py`, expected to fail.
