# A restore during a rolling upgrade fails over to 0.1.0 and undoes writes

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With two of three machines upgraded, `sivf restore` exited with 0. All 100 deletes sent after the job's creation reappeared, and all 100
upserts were overwritten.

**Cause.** An upgraded node refuses the import with a retryable status, so the client moves on to the node of 0.1.0, whose job keeps no record of
later writes. `sivf import` and `sivf-import` make the same call.

**State.** Open. A fix for `sivf restore` and `sivf import`, which then refuse until all nodes are upgraded, was written and compiled, but not tested
or merged in time. No fix was attempted yet for Python's `sivf-import`.

**Test.** `tests/known_bugs/operations/restore_during_rolling_upgrade_undoes_writes.py`, expected to fail.
