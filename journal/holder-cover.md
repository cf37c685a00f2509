# One round on a small cover of holders

## Problem

On four workers, a query took a [seed round](threshold-seeding.md) and then a main round, on three workers. Each request prepares the query again,
and each worker reads rows for a top k of its own. [Prediction](threshold-prediction.md) began only at six workers, since with the former scan a seed round
was cheaper on four.

## Changes

- **Prediction** applies wherever the segments have more than one set of holders. The seed round remains for filters, `allow_partial`, and a coordinator's first 256 queries.
- **A cover.** A read greedily takes the worker with the most uncovered groups per cost. The cost is 2 ms plus its load, less 0.5 ms for the coordinator's own node. Redundant
  workers are removed. The groups are then divided within the cover, and go outside it only beyond 2 ms plus the mean work per member, at most 10 ms.
- **A ring.** Four workers used to hold all six pairs, whose smallest cover is three. With two copies on four or six workers, a first division now uses only odd distances,
  so every other worker covers all shards. Unlike with mirrored pairs, a failed worker's shards still have two or three other holders.
- A hedge waits for an overhead of at most 25 ms instead of 30. In the simulation, the slowest of 200 searches beside a paused worker among eight takes 35 ms.

## Measurements

300,000 × 768 `embedding` rows in 16 shards, k = 50, AVX2, four nodes of one thread on three cores of a machine with a load average near 100. All rows have the ring.
One client searched through one node. The CPU time is that of all nodes, in three alternating runs; it is noisy, while the counts repeat. Recall was 0.980 in each.

| Cover | Threshold | Workers | Rows read | Rounds | CPU µs, single queries | CPU µs, batches of 16 |
|---|---|---|---|---|---|---|
| No | None (one run) | 2.6 | 271 | 1.1 | 2,502 | 1,471 |
| No | Seed round, as before | 2.8 | 178 | 2.1 | 2,488, 2,620, 2,148 | 1,439, 1,238, 1,168 |
| No | Prediction | 2.6 | 186 | 1.1 | 2,508, 2,506, 2,130 | 1,403, 1,294, 1,270 |
| Yes | None | 2.0 | 209 | 1.1 | 2,420, 1,892, 1,946 | 1,234, 1,215, 1,193 |
| **Yes** | **Prediction** | 2.0 | 172 | 1.1 | 2,006, 1,813, 1,929 | 1,299, 1,067, 1,123 |

The counts are for single queries; the remaining tenth of a round is the probe rule's. Together the changes save about a fifth for single queries and a tenth for batches.
We expected most of that from the prediction. Alone it gains nothing measurable: its looser threshold costs what the second round did.

| Workers per query on larger clusters | Without the cover | With it |
|---|---|---|
| 16 nodes, `embedding`, single queries; batches of 16 | 10.8; 11.8 | 9.9; 11.6 |
| 16 nodes, image patches, likewise | 5.1; 5.3 | 4.7; 5.4 |
| A layout of 400 workers, 8 random runs of 1 to 4 adjacent shards; 8 such queries together | 10.8; 76.9 | 10.7; 71.9 |

So the cover gains little there. The former choice already preferred first holders and workers that it had asked, and was close to a cover. Choosing takes 23 µs instead of 14
for one query on 400 workers. A cover with more than three quarters of the holders is not used, since it would split the runs of adjacent shards for few messages.

## Not changed

An earlier implementation found `EstimateRowScanTime` four times too high for the new index. Here a query took 15 ps per probed component, everything included, before its class
was audited, against the estimate's 12 ps. The cutoff of an audited class lowers that; no result depends on the estimate.
