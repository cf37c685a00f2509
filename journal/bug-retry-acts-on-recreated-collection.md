# A retried or split call acts on a recreated collection

**Known from** [request-incarnation.md](request-incarnation.md), and reproduced by an independent model-run test.

**Symptom.** A retried `PATCH` lowers the new collection's `replication_factor`, a retried `PUT` outlives a drop, and `/train` and `/compact` run on
the new collection. A repeated gRPC `DeleteCollection` drops it. A large Python `get` or `search_batch` mixes two collections.

**Cause.** These requests name the collection, but carry neither its ID nor a session.

**State.** Open. A fix with request tokens, a session for the gRPC drop and a comparison of collection IDs in large Python reads was written, but not
tested or merged in time.

**Tests.** `tests/known_bugs/known/k10_retry_acts_on_recreated_collection.py`,
`tests/known_bugs/known/k10_repeated_grpc_delete_drops_recreated_collection.py`, expected to fail.
