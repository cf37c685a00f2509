# A leader that was cut off suspended a healthy replica

**Finder.** The cluster simulation, after an unrelated change had reordered its events.

**Symptom.** The leader is isolated for over 3 s while etcd is down, and returns. All nodes become ready, one replica loses its disk, and the log stays down although two replicas run.

**Cause.** Both peers had failed for longer than the exclusion delay. The first response gave the leader a quorum, with which it suspended the other peer before that one's response arrived. That peer had just obtained a read index, so it was still ready.

**Fix.** After a period without a responsive quorum, each peer has another 700 ms to respond.

**Cost.** A replica that is really down is then excluded up to 700 ms later.

**Test.** `LogInstancesTest.LeaderThatWasCutOffSuspendsNoReplica`.
