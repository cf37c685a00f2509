# A training that spans 12 million changes fails

**Known from** [bounded-state.md](bounded-state.md), and reproduced by an independent model-run test.

**Symptom.** While clients delete 13 million IDs, a prolonged training fails with `RESOURCE_EXHAUSTED`.

**Cause.** The change history that a job retains has a deliberate limit (`src/controller/history_trimming.cc`). Imports spill their history to files;
trainings do not.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/known/k29_training_fails_under_many_changes.py`, expected to fail.
