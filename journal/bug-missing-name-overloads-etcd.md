# Searches of a dropped collection overload etcd

**Found by** an independent model-run test of the API.

**Symptom.** At 5,000 searches per second and node, a node held 12,977 to 15,859 descriptors, and over 90% of the searches got `UNAVAILABLE` instead
of `NOT_FOUND`. In some runs a `PUT` got 504 or leases expired.

**Cause.** Each request for an unknown name makes one linearizable read of etcd before any admission. Without TLS each concurrent read opens a
connection, and each is hedged every 250 ms.

**Fix.** A node has at most four reads of single names in progress. Further requests share the reads of the whole catalog, of which one runs at a
time. Each request awaits a read that started after its arrival, so a 404 stays linearizable. The same mistake was in the completion of a drop, which
every request for the name attempted at once; now one does at a time.

**Result.** The node held 28 descriptors, no lease expired, and each search got a result or `NOT_FOUND`.

**Cost.** Under such traffic, each node reads the whole catalog continuously.

**Tests.** `CostlyRequestTest.SearchesOfMissingCollectionsShareStoreRequests`.
