# A running node's removed directory loses its `node_id` file and lock

**Known from** [safety-review-operations.md](safety-review-operations.md), and reproduced by an independent model-run test.

**Symptom.** After the removal, a process with another ID runs on the same directory, and the owner is refused at its restart.

**Cause.** `ClaimDataDirectory` runs only once, at startup.

**State.** Open. A fix was written, but never compiled or merged.

**Test.** `tests/known_bugs/known/k32_removed_directory_loses_its_lock.py`, expected to fail.
