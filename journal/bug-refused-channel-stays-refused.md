# A gRPC channel that connected during a peak stayed refused

**Found by** an independent model-run test of the API (`grpc_channel_stays_refused_after_connection_peak.py`).

**Symptom.** All 371 calls of the 75 s after a peak of one second got `RESOURCE_EXHAUSTED` on an idle node.

**Cause.** Admission was decided once, when the socket was accepted, and the channel's own traffic renewed the timeout that should have ended it.

**Fix.** Each call with a valid key tries again to admit its connection. This came with [admission by key](bug-keyless-clients-displace-others.md).

**Test.** `GrpcConnectionTest.AdmitsARefusedConnectionOnceAnotherIsIdle`.

**Cost.** While the node is at its limit, each call of a refused connection scans the connection table.
