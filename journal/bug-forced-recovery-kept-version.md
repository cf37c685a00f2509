# `sivf node recover` reported a kept version that covered lost writes

Found by an independent model-run test of operations (`recover_reports_wrong_kept_version.py`): `last_kept_version` was 203, while
20 acknowledged writes with versions below 30 were lost.

**Cause.** The report was the survivor's last index. A former leader's unreplicated entries have the indexes at which a later leader acknowledged other writes.

**Fix.** The report is the highest commit index of the live nodes, and the command says that later writes *may* be lost. Using the last
index whenever etcd knows no later epoch would be wrong after a restore of etcd. The recovery declares the uncommitted entries committed, so
it stores the true index in the new configuration, where a repetition after an interruption finds it. A request whose response is lost,
and a node that is slow to catch up, no longer suppress the report.

**Test.** `ForcedRecoveryTest.ReportsNoIndexOfAnUnreplicatedEntry`.

**Cost.** The report can be lower than necessary, so an operator may repeat a few writes that were kept.
