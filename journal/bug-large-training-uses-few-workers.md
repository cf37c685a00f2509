# A large training used few workers, and waited for the slowest

**Found by** the [run on 400 workers](time-on-400-workers.md). 33 workers trained 17,321 lists, while the others waited. With 65,536 lists, 128 workers needed about 50 s per round, and nodes were reported as unreachable meanwhile.

**Causes.** Each worker [received all centroids](distributed-training.md) as float32 in each round, 201 MB for 65,536 × 768, so more workers did not help. The sources were dealt out in turn, so nearly all sampled rows crossed the network too. No rows moved off a slow worker.

**Fixes.**

- Workers exchange the centroids as int8, relative to the mean of a chunk, once the previous round has shown that int8 scores are accurate for them. Each owner keeps its slice in float32, and the model is built from those.
- A worker gets the sources that it stores, as far as the row counts stay equal.
- There is a worker per 128 lists, without an upper limit. They are spread over the node IDs.
- A worker whose stage takes 10 s, and twice as long as those of 70% of the others, is removed like a failed one. That applies to at most one in eight.
- The division of the lists among workers kept a table of lists × workers, and was skipped above 2^25 entries. It now keeps only the workers that each query touches.

**Measured** on [80 workers](maintenance-beside-searches.md) with 60M × 768 rows, beside 2,000 queries/s, once each. 7,748 lists took about 55 s on 60 workers, and their model needed 192 lists per query against 199 after the import.
With 65,536 lists on 73 workers, the first two rounds took 48 and 37 s, and no node was reported as unreachable. That predicts about 8 minutes for all rounds; the job was cancelled.
The median machine finished a round in about 15 s, and the rest was the wait for machines that lost half of their time to other tenants. The factor for a slow worker was then 4, which those did not reach. The present factor did not run there.

**Cost.** A removal repeats the round. The means still travel as float32.

**Open.** A source is not divided, so a training has at most as many workers as segments.

**Tests.** `DistributedTrainingTest.MovesTheRowsOfASlowWorker`, `SourceAssignmentTest` and `CompactVectorsTest`.
