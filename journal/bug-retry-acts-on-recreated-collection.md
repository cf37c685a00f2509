# A retried or split call acts on a recreated collection

**Known from** [request-incarnation.md](request-incarnation.md), and reproduced by an independent model-run test.

**Symptom.** A retried `PATCH` lowers the new collection's `replication_factor`, a retried `PUT` outlives a drop, and `/train` and `/compact` run on
the new collection. A repeated gRPC `DeleteCollection` drops it. A large Python `get` or `search_batch` mixes two collections.

**Cause.** These requests name the collection, but carry neither its ID nor a session.

**Fix.** The mutations carry a session, as in [bug-delayed-attempt-reverts-later-change.md](bug-delayed-attempt-reverts-later-change.md), and so do
gRPC's `CreateCollection` and `DeleteCollection`. A Python read of several requests compares `GET /id` before and after them. IDs are never reused, so
equal IDs prove one collection.

**Rejected.** A session for reads needs the write permission. `GET` of the description needs the segments, which a partial search may lack.

**Cost.** Two small requests per `get` or `search_batch` that needs several requests.

**Tests.** `tests/python_client/test_administrative_retries.py`, and `test_repeated_creation_and_deletion_in_sessions_apply_once` in
`tests/test_grpc.py`.
