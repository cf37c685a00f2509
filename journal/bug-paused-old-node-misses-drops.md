# A paused node of 0.1.0 misses drops

**Found by** an independent model-run test of the operator's tools.

**Symptom.** During a rolling upgrade, the last old node is paused for 10 s while collections are dropped. 25 s later it is ready, lists dropped and
duplicate names, and answers 503 for some recreated collections.

**Cause.** The tombstone cleaner waits only for old nodes that are live.

**State.** Open. A fix was written, but never compiled or merged.

**Test.** `tests/known_bugs/operations/dropped_collection_returns_on_paused_old_node.py`, expected to fail.
