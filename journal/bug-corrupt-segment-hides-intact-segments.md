# One unreadable segment makes intact ones unavailable

**Found by** an independent model-run test of search.

**Symptom.** One of three nodes is down, and one segment is corrupt on its other holder. Searches lack 10 of 30 segments, of which 9 are intact on a
live node, and `unavailable_segment_ids` is empty.

**Cause.** A worker fails the whole request for one unloaded segment, and the coordinator retries only whole groups of segments with equal holders.
The cluster's status counts live holders, not intact copies.

**Fix.** The worker's error already names the segment, in every release. The coordinator now splits that segment's group into single segments, drops
those that the read does not need, and asks the holder for the unreadable ones in a request of their own. Later rounds of a partial search exclude
only the missing segments. `unavailable_segment_ids` still lists only segments without a live holder; the node with the corrupt copy fails `/readyz`
and logs the file.

**Cost.** No protocol change. A layout has one more group per segment. Each unreadable segment delays a read by 10 ms if no other holder answers, so a
read gets past about 100 of them per second of its timeout.

**Test.** `tests/test_unreadable_segments.py` and `SegmentFanoutTest.MissesOnlyNeededSegmentsWithoutAReadableCopy`.
