# A node of 0.1.0 refuses the clients' drops

**Found by** an independent model-run test of the clients.

**Symptom.** `sivf collection delete` and Python's `drop_collection` get 400 from a node of 0.1.0, and try no other endpoint. Nothing is lost.

**Cause.** They send a `session_id`, which that release does not know.

**Fix.** Both clients treat that refusal like an unavailable endpoint, and try the others. Once every endpoint has refused, they fail at once and name the remedy.

**Rejected.** Omitting the session would let a retry drop a recreated collection, which is worse than the refusal. So a drop still needs one upgraded endpoint.

**Test.** `test_clients_drop_through_an_upgraded_endpoint` in `tests/compatibility/test_rolling_upgrade.py`.
