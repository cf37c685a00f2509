# A node whose `--zone` is not UTF-8 is ready, but counts as down

**Found by** an independent model-run test of external assumptions.

**Symptom.** After a rolling restart with Latin-1 zones, every `/readyz` is 200, no node is live, and a compaction of one row gets no response in 20
s.

**Cause.** The option is not validated. Protobuf serializes an invalid `string` but does not parse it, so readers ignore the node's registration.

**State.** Open. A fix was written, but never compiled or merged.

**Test.** `tests/known_bugs/assumptions/non_utf8_zone_hides_ready_node.py`, expected to fail.
