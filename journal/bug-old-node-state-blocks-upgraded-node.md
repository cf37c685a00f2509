# An upgraded node never becomes ready if a node of 0.1.0 changed a drain state while it was down

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The node restarts on its intact disk, answers 503 for good, and logs "etcd lacks the state of node n3". The rolling upgrade cannot
continue.

**Cause.** Release 0.1.0 writes node states with version 0. `MergeIntents` lets that version win, but the catalog review's `HasIntent` requires at
least the version in the node's file, so nothing confirms the file.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/operations/upgraded_node_never_ready_after_old_node_changes_state.py`, expected to fail.
