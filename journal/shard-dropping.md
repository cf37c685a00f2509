# Dropping shards with few expected hits

## Problem

The last lists of a query lie in many shards, and each may cost a message to another worker for a fraction of one hit.

## Decision

After the probe rule has chosen its lists, `DropSparseShards` removes the shards with the fewest expected hits, and adds the next lists of the remaining shards until 1.25 times those hits
are replaced. It takes the number of shards that minimizes the rows plus 50,000 per shard, with at most 1.35 times the rows. The list of the nearest centroid always stays.

The estimated miss does not rise, so dropping needs no parameter in the effort levels. It is part of the rule, so calibrations and audits measure it, and it depends only on the snapshot's shard map.
An explicit `nprobe` never drops, and neither does a search of two models.

## Measurements

16 nodes with 64 shards and 2,048 lists on three cores of a loaded machine, k = 50, single queries, one run each. Each pair is without and with dropping, on one calibration.

| Data | Replacement | Workers | Lists | Recall | CPU µs | CPU µs in batches of 16 |
|---|---|---|---|---|---|---|
| 200,000 × 768 image patches | 1 | 4.7, 3.8 | 184, 219 | 0.9987, 0.9987 | 4,689, 4,620 | 2,892, 2,837 |
| 300,000 × 128 `embedding` | 1 | 9.9, 7.5 | 214, 270 | 0.9739, 0.9690 | 3,520, 3,381 | 1,333, 1,436 |
| The same, loaded again | 1.25 | 10.9, 8.2 | 305, 399 | 0.9852, 0.9825 | 3,186, 3,249 | 1,245, 1,562 |

- We assumed that an equal estimate gives an equal recall. The true miss rose by a fifth. The factor 1.25 did not clearly lower that; the calibration pays for the rest.
- A quarter fewer workers saved no CPU time at this size, and cost some in batches. With four shards per worker, a dropped shard seldom spares one. Dropping was first enabled above 32 shards,
  and now begins at 256, or 64 workers, where most shards of a query are on distinct workers. These runs do not show its gain there.
