# A log leader that accepts no calls stops the writes of other nodes

**Found by** a developer's new simulation test of import parts. An independent model-run test confirmed it on real processes, also for 0695b4c.

**Symptom.** All calls to the log's leader are lost, while its own calls and their responses arrive, as behind a firewall. 20 s later it still leads,
and a write through another node times out.

**Likely cause.** The leader's own calls keep its followers from starting an election.

**State.** Open. No fix was attempted.

**Test.** `tests/known_bugs/history/uncallable_leader_stops_writes.py`, expected to fail. `WorkerRouteTest.NodeThatReceivesNoCallsStoresPartsOnAnother` shows it if `blocked` is the leader.
