# Clients without a key took connections, memory and the response budget

**Found by** an independent model-run test of the API (`keyless_http2_open_streams_hold_memory.py`,
`keyless_http2_readers_exhaust_response_budget.py`). The eviction was known from security.md (`k26_keyless_client_evicts_connections.py`).

**Symptom.** 32 HTTP/2 connections with unfinished requests held 616 MiB without a timeout. 48 that requested `/openapi.json` and did not
read took 940 MiB, and reads with a key got 429. 300 silent TCP connections closed an authenticated one.

**Cause.** A connection took a slot when it was accepted, and each limit treated it like any other. The key was checked only when a body
arrived or a route was known. Stored headers counted nowhere, so such a connection was "idle".

**Fix.** A connection is admitted by its first valid key. Until then it is in the pool that refused connections already had, can be evicted
at any time, displaces only its like, and does not count toward the response budget. Its bodies are discarded. HTTP/2 requests without a key
are limited to 32 per connection, and to 512 over all connections that are not admitted. Headers of unfinished JSON requests count as bytes
in flight, so the transfer timeout applies.

**Wrong turns.**
- Evicting connections without a key first, within one pool, was dropped on paper: with the table full of idle clients, each connection of a
  legitimate burst would evict its predecessor during the handshake.
- The first version answered 401 whenever a body without a key was incomplete. A public route then gave 200 or 401 depending on how the reads
  fell, which `test_every_route_requires_its_documented_permission` caught.

**Tests.** `HttpServerTest.ConnectionsWithoutAKeyDisplaceOnlyEachOther`, `GrpcSessionTest.ExecutesFewRequestsWithoutAKeyAtATime`,
`UnfinishedJsonRequestCountsItsHeadersAndAwaitsTheClient`, `GrpcConnectionTest.LimitsTheStreamsOfAllConnectionsWithoutAKey`.

**Cost.** A burst of over 32 JSON requests with a wrong key on one HTTP/2 connection gets REFUSED_STREAM for the excess, instead of 401.
Each open connection still costs its buffers and TLS state, and handshakes still use CPU time.
