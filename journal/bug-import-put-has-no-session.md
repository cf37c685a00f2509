# A delayed `PUT` of `sivf restore` recreates a dropped collection

**Found by** an independent model-run test of the fix for [delayed attempts](bug-delayed-attempt-reverts-later-change.md).

**Symptom.** An attempt that arrives after the restore and a drop creates the collection again, empty.

**Cause.** `sivf restore` and `sivf import` do not create their collection through `CreateCollectionOnce`.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/operations/delayed_restore_attempt_recreates_dropped_collection.py`, expected to fail.
