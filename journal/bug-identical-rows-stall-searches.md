# Searches for a vector with many copies stalled other collections

**Symptom.** With 30,000 identical rows and one query thread per node, a batch that searched for them made another collection's searches time out.

**Cause.** All copies tie, so no bound discards one, and each query read them all. The scan's time slices were sized by the bytes of codes alone.

**Fix.** Identical rows of a segment share one code and one read (`segment-format-3.md`). A quantized step has at most four queries, and is charged with the rows that it read.

**Test.** `SegmentScanTest.ReadsOneOfManyIdenticalRowsAndSkipsTheDeadOnes`.
