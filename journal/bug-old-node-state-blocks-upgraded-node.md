# An upgraded node never becomes ready if a node of 0.1.0 changed a drain state while it was down

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The node restarts on its intact disk, answers 503 for good, and logs "etcd lacks the state of node n3". The rolling upgrade cannot
continue.

**Cause.** Release 0.1.0 writes node states with version 0. `MergeIntents` lets that version win, but the catalog review's `HasIntent` requires at
least the version in the node's file, so nothing confirms the file.

**Fix.** Both use [one order](bug-etcd-rollback-reverts-drain-state.md). The next change after version 0 had the same flaw, since it restarted at 1. It now continues
from the key's revision.

**Limit, by reading.** If etcd was also emptied while the node was down, its revisions are too low, and the node waits as before.

**Test.** `ClusterDirectoryTest.ReturningNodeAdoptsStatesThatFollowAnUnversionedOne`.
