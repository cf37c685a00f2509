# A node that is cut off from etcd opens a connection per call and 250 ms

**Symptom.** In a test with two of five nodes partitioned, `sivf node recover` on the other side exceeded 90 s, and all nodes lost etcd about 15 s into
the partition. The test's TCP proxy keeps two polling threads for each blocked connection, and saturated at about 900 threads. With a proxy that does not
poll, the same binary passed.

**Cause.** Each call to etcd sent another copy every 250 ms, without backoff, and each unanswered copy needs its own connection. An idle node has five such
calls: its lease, the catalog, its local member, the recovery count and one log record. It opened about 18 connections per second, and each further
log adds calls. A paused member must accept all of these connections when it resumes.

**Fix.** After 2 s without any response, the calls of an `EtcdGateway` share one probe every 500 ms, which rotates over the members. The first response or
refusal wakes all of them. A backoff per call was rejected, since the rate would still grow with the number of calls.

**Result.** The node opens about 4 connections per second, through two gateways. The test passes with the polling proxy.

**Cost.** By design, not measured: after a partition of over 2 s, the first request leaves up to 500 ms later, instead of 250 ms.

**Tests.** `EtcdGatewayTest.OpensTwoConnectionsPerSecondWhileNoMemberResponds`, `EtcdStoreTest.CompletesAllWaitingCallsAfterAPauseOfAllMembers`.
