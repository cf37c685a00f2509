# A replica is ready before it has joined a new log

**Found by** an independent model-run test of [the fix for unready nodes during creations](bug-creation-fails-readiness.md). Release `0695b4c` passed its script.

**Symptom.** A replica is cut off while a collection is created and written, and its `/readyz` stays 200. If the leader then loses its disk, the log awaits `sivf node recover`.

**Cause.** Readiness skipped a new collection until 10 s after the node had learned of the log's first leader.

**Fix.** A replica that has not joined is exempt for only 1 s after the log's first commit. Until it knows of that commit, it reads the log's record in etcd every 250 ms.
A creation waits at least 2 s for the third replica, so that one has joined, awaits only syncs, or is unready when the creation is acknowledged. The first commit needs
two joined replicas, so this rule fails at most one node per creation.

**Rejected.** Without any delay, the slowest replica would be unready for some milliseconds of most creations.

**Cost.** A replica that does not follow the leader 1 s after the first commit is unready until it has joined. Each replica of a log that never had a leader reads etcd four times per second.

**Limit.** A replica that reaches neither its peers nor etcd cannot know of the collection. `sivf ready` fails there.

**Test.** `ReadinessTest.CutOffReplicaIsUnreadyOnceACreationIsAcknowledged` fails without the fix. The original script and its control pass.

**A bug that the fix caused.** In an independent model-run test, 100 concurrent creations with syncs of 300 ms made all three nodes unready for about 1 s.
That is [fixed too](bug-concurrent-creations-fail-readiness.md).
