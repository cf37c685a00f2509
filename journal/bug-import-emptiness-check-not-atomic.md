# Two restores merge, and two imports with default IDs overwrite each other

**Found by** independent model-run tests of the operator's tools and of the clients.

**Symptom.** After SIGHUP ended one `sivf restore`, a second printed "Restored 55000 rows", but the collection had 60,000. Two overlapping imports of
100,000 rows with default IDs both exited with 0, and 100,000 rows were stored.

**Cause.** The commands check only at their start that the target is empty, and ignore an unpublished import. SIGHUP does not cancel the job.

**State.** Open. A fix for `sivf restore` and `sivf import`, which checks the condition in the state machine and handles SIGHUP, was written and
compiled, but not tested or merged in time. No fix was attempted yet for Python's `sivf-import`.

**Tests.** `tests/known_bugs/operations/restore_merges_with_interrupted_restore.py`,
`tests/known_bugs/clients/overlapping_imports_with_default_ids_overwrite.py`, expected to fail.
