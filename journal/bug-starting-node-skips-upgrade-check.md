# A starting node skips the upgrade check, so an import undoes acknowledged writes

**Found by** an independent model-run test of the operator's tools.

**Symptom.** During an upgrade from 0.1.0, an import that reaches a node before its first view of etcd gets 200 instead of 503. The job succeeded, all
50 later deletes reappeared, and all 50 later upserts were overwritten. A `PATCH` of `target_recall` is accepted too.

**Cause.** `CheckNodesUpgraded` returned OK without a view, and its callers waited for the view only afterwards. A controller of 0.1.0 ignores the job's
record of later writes.

**Fix.** `CheckNodesUpgraded` returns Unavailable without a view. Both requests wait for the first view before the check, so they still succeed on a
starting node of an upgraded cluster, and need no etcd afterwards.

**Test.** `UpgradeTest.StartingNodeChecksTheReleasesOfOtherNodes`.
