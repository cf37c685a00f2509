# A pause during an import could read before the first snapshot

**Found by** an independent model-run test of the core, by reading.

**Symptom.** None was observed.

**Cause.** After an import part, the node updates the snapshot before the latest. A pause of 5 s between two readings of the clock would have expired
that one.

**Fix.** The update is skipped if only one snapshot is left.

**Test.** None: the simulation cannot pause a node between two readings of its clock.
