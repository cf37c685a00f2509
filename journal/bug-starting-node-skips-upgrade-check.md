# A starting node skips the upgrade check, so an import undoes acknowledged writes

**Found by** an independent model-run test of the operator's tools.

**Symptom.** During an upgrade from 0.1.0, an import that reaches a node before its first view of etcd gets 200 instead of 503. The job succeeded, all
50 later deletes reappeared, and all 50 later upserts were overwritten. A `PATCH` of `target_recall` is accepted too.

**Cause.** `CheckNodesUpgraded` returns OK without a view, and its callers wait for the view only afterwards. A controller of 0.1.0 ignores the job's
record of later writes.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/operations/starting_node_skips_upgrade_check.py`, expected to fail.
