# A node of 0.1.0 refuses the clients' drops

**Found by** an independent model-run test of the clients.

**Symptom.** `sivf collection delete` and Python's `drop_collection` get 400 from a node of 0.1.0, and try no other endpoint. Nothing is lost.

**Cause.** They send a `session_id`, which that release does not know.

**State.** Open. Omitting the session would let a retry drop a recreated collection, which is worse than the refusal. Trying the other endpoints was not attempted.

**Test.** `tests/known_bugs/operations/drop_fails_on_released_node.py`, expected to fail.
