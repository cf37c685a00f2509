# The first attempt of a retried call reverts a later change

**Found by** an independent model-run test of the clients.

**Symptom.** With one node paused, `update_settings` or `create_collection` succeeds by failover. When the node resumes, it reverts a later
acknowledged setting, or recreates the collection after its drop.

**Cause.** `PATCH` and `PUT` carry no identity, so a node applies them whenever it reads them from its socket.

**Fix.** `PATCH`, `/compact` and `/train` take the session and sequence number of a write, and the log's session table applies one copy. A job stores
both, so every copy returns its ID. A `PUT` has no log yet. Its session is the etcd revision of a placeholder under the name. Any creation replaces the
placeholder, so no later copy finds that revision.

**Rejected.** A token that a drop of any collection invalidates needs no placeholder, but fails retries because of unrelated collections.

**Cost.** One more request per creation, and a session for a collection object that has none. Until all nodes have state version 2, the session only
binds the request to its collection, since an older node would apply every copy. The clients omit the fields if an older node refuses them.

**Tests.** `tests/python_client/test_administrative_retries.py`.
