# A log leader that accepts no calls stops the writes of other nodes

**Found by** a developer's new simulation test of import parts. An independent model-run test confirmed it on real processes, also for 0695b4c.

**Symptom.** All calls to the log's leader are lost, while its own calls and their responses arrive, as behind a firewall. 20 s later it still leads,
and a write through another node times out.

**Cause.** The leader's own calls keep its followers from starting an election.

**Fix.** Each replica requests the status of another one every second. A leader that has received no such request for 2 s makes its peers ping it. If all pings fail, and etcd
and both peers are fit for an election, it resigns and does not campaign for 3 s. This needs no new message.

**Cost.** If the other two cannot elect a leader after all, the same node wins again, so its own clients' writes pause for about 3 s at most once per 30 s.

**Limit.** The check is off while a replica has release 0.1.0, which relays no ping.

**Test.** `WorkerRouteTest.LogLeaderThatReceivesNoCallsIsSucceeded`.
