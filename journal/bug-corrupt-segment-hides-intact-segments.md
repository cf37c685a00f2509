# One unreadable segment makes intact ones unavailable

**Found by** an independent model-run test of search.

**Symptom.** One of three nodes is down, and one segment is corrupt on its other holder. Searches lack 10 of 30 segments, of which 9 are intact on a
live node, and `unavailable_segment_ids` is empty.

**Cause.** A worker fails the whole request for one unloaded segment, and the coordinator retries only whole groups of segments with equal holders.
The cluster's status counts live holders, not intact copies.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/search/one_corrupt_segment_hides_intact_segments.py`, expected to fail.
