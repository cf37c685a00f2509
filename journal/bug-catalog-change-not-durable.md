# Creations and drops are acknowledged before they survive a loss of etcd

**Found by** an independent model-run test; the returning drop was known from [docs/guarantees.md](../docs/guarantees.md).

**Symptom.** If syncing `catalog` takes 4.5 s and etcd is then emptied, an acknowledged collection gets 404, or a dropped one is listed again and
fails `/readyz` on every node. A drop also returns if only the three of five nodes that missed it start again.

**Cause.** `WaitForTwoCopies` gives up after 1 s and discards its result, and a log is deleted before the catalog with its drop is saved. Two copies
need not intersect the majority that later confirms the catalog.

**State.** Open. No fix was attempted yet.

**Tests.** `tests/known_bugs/known/k06_created_collection_is_lost.py`, `tests/known_bugs/known/k06_dropped_collection_returns.py`, expected to fail.
