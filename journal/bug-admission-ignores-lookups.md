# Admission ignored searches by ID and the lookups of attributes

**Found by** a model-run test of the limits, and by a review of the design.

**Symptom.** At 35M rows, a batch with `include_attributes` took 22 s of CPU time instead of 0.6 s, at the same estimate. A node started up to 128 searches by ID, however large each was.

**Cause.** A worker looks up each candidate's ID in every segment that it reads, which the estimate omitted. Searches by ID bypass the batcher, which also admits.

**Fix.** With attributes, each hit costs 1 µs per segment of the probed shards. On 4M rows in 8 segments, a hit took 8 to 14 µs more. A search by ID is admitted like a batched one, by the cost of its first round.

**Cost.** Such searches count as large sooner, and can then wait or get 429.

**Tests.** `SearchCostTest.ChargesAttributesPerHitAndReadSegment` and `SearchBatcherTest.RefusesLargeSearchesByIdThatCannotStart`.

**What remains.** Later rounds are limited only by their count, since refusing one would waste the earlier ones. The estimate takes the coordinator's threads for each worker's, because no node publishes its count.
The lookups themselves could go if a candidate kept its segment.
