# One unreadable segment blocked the repair of others

**Found by** an independent model-run test of storage (`one_corrupt_segment_blocks_repair_of_others.py`).

**Symptom.** One node stayed down, and one of its segments was corrupt on the other holder. Four more kept a single copy, although they had an intact source.

**Cause.** A batch of moves was all or nothing, and was planned again unchanged.

**Fix.** If a batch fails, each of its segments is copied separately, and those that succeed are committed. The planner puts segments whose move has
failed last, oldest failure first. A fixed backoff instead would let two batches of unreadable segments alternate for ever.

**Tests.** `MaintenanceProgressTest.RepairSkipsOnlyASegmentWithoutAnIntactCopy`, `RepairPolicyTest.SegmentsWhoseMovesFailedComeLast`.

**Cost.** After a failure, the rest of that batch is copied one segment at a time.
