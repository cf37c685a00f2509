# The first attempt of a retried call reverts a later change

**Found by** an independent model-run test of the clients.

**Symptom.** With one node paused, `update_settings` or `create_collection` succeeds by failover. When the node resumes, it reverts a later
acknowledged setting, or recreates the collection after its drop.

**Cause.** `PATCH` and `PUT` carry no identity, so a node applies them whenever it reads them from its socket.

**State.** Open. A fix with request and creation tokens was written and compiled, but not tested or merged in time.

**Tests.** `tests/known_bugs/clients/retried_update_settings_reverts_later_change.py`,
`tests/known_bugs/clients/retried_create_collection_outlives_drop.py`, expected to fail.
