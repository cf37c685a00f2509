# Searches of a dropped collection overload etcd

**Found by** an independent model-run test of the API.

**Symptom.** At 5,000 searches per second and node, a node held 12,977 to 15,859 descriptors, and over 90% of the searches got `UNAVAILABLE` instead
of `NOT_FOUND`. In some runs a `PUT` got 504 or leases expired.

**Cause.** Each request for an unknown name makes one linearizable read of etcd before any admission. Without TLS each concurrent read opens a
connection, and each is hedged every 250 ms.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/api/searches_of_dropped_collection_overload_etcd.py`, expected to fail.
