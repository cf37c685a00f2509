# Ctrl-C during the release of a backup's snapshot leaves its files

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The interrupted backup's files remain.

**Cause.** The release can run for 10 s without the signal handler, before the writer's destructor removes the files.

**Fix.** One signal handler exists from before the first file is created until the files are complete or removed. A failed backup removes its files
before it releases the snapshot.

**Cost.** If the endpoints stop responding after the last part, Ctrl-C takes effect only after the release has timed out.

**Test.** `test_backup_that_is_interrupted_again_during_the_release_leaves_no_files` in `tests/test_backup.py`.
