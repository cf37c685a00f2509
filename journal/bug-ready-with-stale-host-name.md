# A node that no peer could reach was ready

**Found by** an independent model-run test of the operator's tools (`ready_while_host_name_is_stale.py`).

**Symptom.** Nodes restart at new IP addresses, and their names resolve to the old ones for 30 s. A node without a log replica passed `sivf ready`
after 0.3 s, the next node was stopped, and searches failed for 30 s.

**Cause.** Readiness depended only on outbound calls.

**Fix.** A starting node asks up to eight live nodes to relay a ping to it, which release 0695b4c can do too. `/readyz` fails while one of them
responds but cannot reach it. Silent nodes do not count, so that one node down blocks no start. The wait ends 35 s after the first success, so
that one peer's broken resolver blocks none for good. The check is not repeated, so it cannot fail running nodes together.

**Failed attempt.** Waiting for every ping let one paused peer delay readiness by 2 s, which `CommitCountsNoFileThatAReadyNodeHasLost` showed.

**Cost.** A paused peer delays the first readiness by 100 ms. A peer that responds that much later than the first is not asked.

**Test.** `ReadinessTest.RestartedNodeIsUnreadyWhilePeersHaveAStaleAddress`.
