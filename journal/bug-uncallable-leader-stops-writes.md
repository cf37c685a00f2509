# A log leader that accepts no calls stops the writes of other nodes

**Found by** a developer's new simulation test of import parts. Not tried on real processes.

**Symptom.** All calls to the log's leader are lost, while its own calls and their responses arrive, as behind a firewall. 20 s later it still leads,
and a write through another node times out.

**Likely cause.** The leader's own calls keep its followers from starting an election.

**State.** Open. No fix was attempted.

**Test.** None that is expected to fail. `WorkerRouteTest.NodeThatReceivesNoCallsStoresPartsOnAnother` shows it if `blocked` is the leader.
