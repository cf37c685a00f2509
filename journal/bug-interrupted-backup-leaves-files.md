# Ctrl-C during the release of a backup's snapshot leaves its files

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The interrupted backup's files remain.

**Cause.** The release can run for 10 s without the signal handler, before the writer's destructor removes the files.

**State.** Open. A fix was written, but never compiled or merged.

**Test.** `tests/known_bugs/operations/interrupted_backup_leaves_files.py`, expected to fail.
