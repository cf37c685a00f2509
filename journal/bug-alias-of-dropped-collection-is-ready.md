# An alias of a dropped collection was reported as ready

**Found by** a model-run review of [the binding of aliases to IDs](bug-alias-follows-recreated-collection.md).

**Symptom.** After its collection was dropped and created again, an alias got 404, while `/v1/cluster`, which the dashboard shows, had it as ready. `sivf status` was right.

**Cause.** Without its collection, the entry had only the readiness of the alias's own log.

**Fix.** The entry is not ready, and its `waiting_reason` has the remedy. `sivf status` does not make that reason a warning of each node. `/readyz` ignores it.

`GET /v1/aliases` and `sivf alias list` still have the dropped collection's name, as in 0.4.0. They report no state, and the alias exists: it occupies its name, and can be set or deleted.

**Test.** `test_alias_of_a_dropped_collection_is_not_ready`.
