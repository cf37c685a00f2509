# A retraining overloaded the searches

**Found by** the [run on 400 workers](time-on-400-workers.md). Beside a sixth of the capacity, 3% of the searches failed, a query asked 79 workers instead of 23, and `default_nprobe` was 395 instead of 113.
The [runs on 80 workers](maintenance-beside-searches.md) have the measurements of the fixes.

## Causes and fixes

| Cause | Fix |
|---|---|
| The first step discarded the calibration. Both models then had an estimated level, neither selected its shards, and each scanned the ranks that the other needed. | The old model keeps its calibration and shards. The new one inherits the rule with one more level, and gets list summaries from the sample that divides its shards. `SeparateProbing` decides for each as if it had all rows. |
| The new model had another order of lists, and its shards another order of workers. A query's rows were on two unrelated sets of workers. | The division of the new lists starts from the old shard of each centroid. The new shards take their first holders in the old order. |
| Each step's builds read from all workers, and copied their outputs, at full speed. Thread priorities do not limit the network, the kernel or the event loop. The median machine sent 50 to 80 MB/s, and had no idle time. | `TransferPacer` limits a worker's reads of list ranges and its copies of segments to 12 MB/s per query thread, in chunks of 256 KiB, while it serves 20 scans per second. |
| A worker took only whole segments within its tenth. With 16 segments, that is one, so a pass took 16 steps, each with its tail. | It takes the count that is nearest to its share. |

Deciding separately is sound because a model's recall does not depend on which of its rows have moved. The check of the hits against the estimate still sees only that model's part of them.

## What did not work

- **Aligning only the lists.** A unit test had 1.2 times the workers for both models, but the cluster had 25 instead of 13. The holders of new shards followed the order of an unstable sort of the responsive workers.
  With the holders aligned too, it had 22 to 23. So the alignment gains much less on 768 dimensions than on the test's 6.
- **Pacing every remote read.** A few partitioning tasks read a whole segment from a peer. Each then took 25 s or more, and delayed its step. Those reads burden only two machines, so they are not paced.

- **Selecting the targets of an unrouted round by the ranks of both models.** A model-run test of this fix found that 10 of 48 searches with `routing: per_segment` got 503. A further round had lists of only one model,
  and the other model's workers got a request without a query, which they refused until the deadline. A batch hid that. Each group now counts only its own model's ranks (`WorkersRouteSingleQueries`).

## Costs

- Beside searches, a step of the first pass took about 70 s instead of 42. Imports, merges and shuffles are paced too. Flushes, repairs and tasks in the second half of their timeout are not.
- While both models have rows, a coordinator ranks two sets of centroids, and sends a request per model and worker. That doubles its CPU time, and [p99 more than doubles](maintenance-beside-searches.md#the-second-run).
- The manifest has two calibrations until the retraining ends.

## Not covered

A retraining of a collection with several models, or without a current calibration, still uses the estimated levels. So does a cancelled one after its next calibration. Only searches of the same collection pace a worker.

**Tests.** `RetrainingSearchTest`, `TransferPacerTest`, `KmeansTest.SecondModelIsProbedOnTheWorkersOfThePreviousOne`, `ShardPolicyTest.OrdersWorkersAsTheFirstHoldersOfTheShards`,
`CalibrationPolicyTest.RetrainingKeepsTheRuleAndThePreviousCalibration` and `RewritePolicyTest.FillsAStepAlthoughNoShareHasTwoWholeSegments`.
