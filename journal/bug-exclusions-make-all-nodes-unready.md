# Full or failing disks make every node unready

**Found by** an independent model-run test of the storage fixes. `0695b4c` passes both scripts: these are side effects of
[excluding unwritable replicas](bug-unwritable-replica-counts.md) and of [replacing failing disks](bug-failing-disk-is-never-replaced.md).

**Symptom.** With 24 collections and three full disks, `/readyz` is 503 on all nodes within 8 s, while all reads succeed. So it is on all five nodes
after the syncs of two have failed for the repair delay.

**Cause, by reading.** A small append still fits into a log file's last block, so each log can commit the exclusion of a different node. With failing
syncs, repair starts replacements that cannot commit, and the healthy destinations stay members that do not count.

**State.** Open; no fix was attempted yet. An exclusion should require that the other two disks pass their probes. The earlier fixes stay, because the
bug that they end was worse: the documented restart stopped a collection.

**Tests.** `tests/known_bugs/storage/full_disks_make_every_node_unready.py`, `tests/known_bugs/known/failing_syncs_make_healthy_nodes_unready.py`.
