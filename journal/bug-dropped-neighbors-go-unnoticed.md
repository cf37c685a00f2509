# Deleted neighbors lowered the recall once compaction had dropped rows

**Found by** the measurements of [an earlier fix](bug-removed-neighbors-in-large-collections.md). A model-run test of clients' histories showed that 600 deleted rows per query also lower it without a compaction.

**Symptom.** Of 1,250,000 `embedding` rows of 128 dimensions, the nearest 600 of each of 200 queries were deleted and compacted away. Their recall@10 was 0.889 and their recall@50 0.877.
With 1,050,000 rows and no compaction, they had 0.943 and 0.931.

**Cause.** From a million rows, only the workers' reports of removed rows widened a search, and a dropped row cannot be reported. Their three levels were also too few for a large gap.

**Fix.** A search also widens if [the distances of its hits show a gap](thinned-neighbors.md), in audited classes too. The first case then had 0.977 and 0.983, and the second 0.969 and 0.982.

**Cost.** At `k` = 50, the queries of the first case scan 440 instead of 129 lists, in further rounds. 400 other queries scanned 92.5 instead of 92.4 lists, and at `k` = 10, 77.5 instead of 73.9.

**Tests.** `NeighborGapTest`, and the tests `ProbeRuleTest.GapBeforeTheHits*`.
