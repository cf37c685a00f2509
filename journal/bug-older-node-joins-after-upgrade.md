# A node of an earlier release joins after the upgrade and serves a diverged state

**Found by** an independent model-run test of the fix for removed nodes.

**Symptom.** After the upgrade, a node of 0695b4c starts under a new ID, or a removed one accepts its own activation. It is ready, and its complete
searches lack a whole import.

**Cause.** Whether the upgrade had ended was derived from the present members. Any active older node opened it again, and was served commands that it applies differently.

**Fix.** A catalog entry has `min_state_version`, which never decreases. Creation sets it if all nodes are upgraded. For existing collections, each node raises it in its
copy of the catalog before it publishes the view that permits new commands, and then writes it to etcd unless another node has. While any collection has it, older callers get
no read index, entries or checkpoint. A live older node then counts as draining, is skipped by trainings and loses the controller's role, so maintenance continues.

**Rejected,** by reasoning and without a run.

- One mark for the cluster, set without collections: a cluster whose upgraded nodes merely start first would lock the others out.
- Presenting the older node as removed. After a rollback of etcd, an upgraded node that is down has its old registration again, and would drop out of the catalog's quorums.
- Refusing proposals too. Those of 32b1361 cannot be told from older ones.

**Remaining.** A log replica that is downgraded in place, which is unsupported, still receives the leader's entries. In one run it refused searches but acknowledged a write;
it derives that outcome from its own state. Replicas that run 32b1361 do not know the mark.

**Cost.** One write to etcd per collection at the end of an upgrade. An older node cannot join a cluster of this release that has collections, even if no log has a new command yet.

**Test.** `test_active_node_of_an_older_release_reads_nothing_after_the_upgrade` in `tests/compatibility/test_rolling_upgrade.py`, and
`CatalogCopyTest.KeepsTheEndOfAnUpgradeAcrossARestartAndARollback`.
