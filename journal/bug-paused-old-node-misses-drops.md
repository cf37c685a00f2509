# A paused node of 0.1.0 misses drops

**Found by** an independent model-run test of the operator's tools.

**Symptom.** During a rolling upgrade, the last old node is paused for 10 s while collections are dropped. 25 s later it is ready, lists dropped and
duplicate names, and answers 503 for some recreated collections.

**Cause.** The tombstone cleaner waits only for old nodes that are live.

**Fix.** It waits for every node of 0.1.0 that is not removed, by the same rule as the state versions (`Member::MayRun`).

**Cost.** Tombstones stay in etcd while such a node is down.

**Test.** `test_paused_node_of_the_first_release_learns_of_a_drop` in `tests/compatibility/test_rolling_upgrade.py`.
