# Returning nodes drop a recovered collection with its new writes

**Found by** an independent model-run test of the log.

**Symptom.** A node misses a drop and a recreation; the other two and etcd's data are lost. `sivf node recover` restarts the collection that the
survivor knows. When the two return, it is dropped with the rows acknowledged since.

**Cause.** A forced recovery leaves no mark in the catalog, so the catalog review accepts the older drop from two nodes.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/log/returning_nodes_drop_recovered_collection.py`, expected to fail.
