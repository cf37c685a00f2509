# A Python `upsert` of several requests fails while a segment has no live holder

**Found by** an independent model-run test of the clients.

**Symptom.** 10,000 rows succeed. 10,001 fail after 40 s with `outcome_unknown=True`, although no write was sent.

**Cause.** The client calls `describe` for the metric and the schema, and that call's exact row count needs the segments. No call returns the settings
alone.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/clients/large_upsert_fails_while_segment_is_unavailable.py`, expected to fail.
