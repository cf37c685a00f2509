# A node's short absence rewrites the whole collection

**Found by** an independent model-run test of storage.

**Symptom.** One of three nodes is down for under 25 s. A shuffle rewrites all 300,000 rows of a collection with 16 lists onto the other two.

**Cause.** The shard count follows the number of live workers, instead of counting an absent worker until it is lost.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/storage/short_absence_rewrites_collection.py`, expected to fail.
