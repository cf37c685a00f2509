# Deleted neighbors lowered the recall once compaction had dropped rows

**Found by** the measurements of [an earlier fix](bug-removed-neighbors-in-large-collections.md), which had 0.86 on text embeddings.

**Symptom.** Of 1,100,000 `catalog` rows of 64 dimensions, the nearest 400 of each of 200 queries were deleted and compacted away. Their recall@10 was 0.930 and their recall@50 0.912.

**Cause.** From a million rows, only the workers' reports of removed rows widened a search, and a dropped row cannot be reported.

**Fix.** A search also widens if [the distances of its hits show a gap](thinned-neighbors.md), in audited classes too. The same queries then had 0.978 and 0.977.
We did not repeat the case of 0.86: our text embeddings were fewer than a million after the compaction, and had 0.966 without the fix.

**Cost.** Those queries scan 117 instead of 105 lists, and repeat their first round. 400 other queries scanned 39.7 lists before and after.

**Tests.** `NeighborGapTest`, and `ProbeRuleTest.GapBeforeTheHitsWidensAQueryWithoutReportsOfRemovedRows`.
