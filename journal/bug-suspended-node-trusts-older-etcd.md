# A suspended node trusted an etcd that had been rolled back

**Found by** an independent model-run test of the core.

**Symptom.** A node's monotonic clock stood still during its pause, and etcd was rolled back meanwhile. The node answered 404 for a collection with
rows. In a second case it refuted an acknowledged drop, so that the other nodes stayed unready.

**Cause.** [A pause](bug-paused-node-trusts-older-etcd.md) was detected only by the clock. The calls to etcd reconnected without an error.

**Fix.** A node also confirms its catalog again after it has lost a connection to etcd, which every rollback causes. It still misses a rollback if it
has no idle connection to the member that it calls, and its watch has not yet failed.

**Cost.** After a restart of its etcd member, a node's next 404, listing or creation takes one round of calls to all nodes.

**Test.** `ClusterDirectoryTest.ConfirmsCompletenessAgainAfterALostConnection`, and the counts in `HttpClientTest`.
