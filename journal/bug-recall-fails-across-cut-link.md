# `POST /recall` gets 503 across one cut link

**Found by** an independent model-run test of the core.

**Symptom.** Without `vectors`, the request fails on a node that cannot reach the first holder of a segment, although searches succeed.

**Cause.** `SampleStoredRows` calls only the first holder that has a lease.

**State.** Open. No fix was attempted. It could try the other holders.

**Test.** `tests/known_bugs/history/recall_fails_across_cut_link.py`, expected to fail.
