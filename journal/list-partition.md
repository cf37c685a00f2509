# Partitioning the lists among workers

## Problem

In the [list-range layout](list-range-layout.md), each pair of a query and a worker costs network bytes and a query
preparation. Lists were numbered by recursive 2-means, which knows neither which lists are probed together nor where the
shards will be cut.

## Method

An offline simulation: 65,536 `catalog` centroids, `nprobe` 60, 160 shards of equal rows, 2 copies and 40 workers. Holders
are chosen as by the coordinator: per batch of 32 queries, largest shard first, with 2 ms of penalty for another worker.
*Load* is the probed lists of the busiest worker relative to the mean, under 10,000 uniform queries, under the Zipf mix (the
mean of 8 sets of anchors), and under uniform queries with one worker down. *First* is the workers per query if only first
holders were asked. No figure here is from a cluster.

## Placement

| Second holders, with the 2-means order | Workers per query | Per batch | Load: uniform | Zipf | One down |
|---|---|---|---|---|---|
| **1, 5, 9 or 13 workers further** | 12.9 | 32 | 1.03 | 1.25 | 1.09 |
| 1, 2, 3 or 4 | 12.1 | 35 | 1.05 | 1.30 | 1.11 |
| 1, 1, 2 or 2 | 10.7 | 31 | 1.06 | 1.41 | 1.21 |
| Always the next worker | 9.1 | 25 | 1.07 | 1.56 | 1.47 |
| 80 shards; 1 or 9 | 11.0 | 29 | 1.05 | 1.37 | 1.16 |
| Annealed on how often shards are probed together, all pairs distinct | 11.2 | 34 | 1.05 | 1.34 | 1.11 |
| The same, with up to 2 shards per pair | 10.4 | 31 | 1.06 | 1.42 | 1.23 |

Every placement that lowers the fan-out also concentrates a hot region on fewer workers, so the placement stays.

## Order

| Order | Shards per query | First | Workers per query | Load: uniform | Zipf | One down |
|---|---|---|---|---|---|---|
| Recursive 2-means | 19.5 | 11.4 | 12.9 | 1.03 | 1.25 | 1.09 |
| Each bisection refined for fan-out, best of 6 settings | 17.8 | 10.7 | 12.3 | 1.10 | 1.26 | 1.12 |
| METIS, recursive, on each centroid's 48 neighbors | 17.2 | 10.7 | 11.9 | 1.03 | 1.26 | 1.11 |
| Local moves among 40 ranges, then among each one's 4; rows balanced | 15.8 | 9.4 | 11.2 | 1.21 | 1.40 | 1.23 |
| **The same; rows and probes balanced** | 15.4 | 8.9 | 10.8 | 1.05 | 1.25 | 1.09 |

Each centroid stands for a query that probes its 64 nearest lists. A list moves to the range where it adds the least to
the sum of 1 − 0.8ⁿ, over the queries with n lists there, plus quadratic penalties for imbalance. Thirty passes take 5
core-seconds with the neighbor search; 100 passes, 96 neighbors or a base of 0.9 changed the result by about 1%.

- We expected a second balance constraint to cost locality. It gained some. With rows alone, the lists in the middle of the
  data, which many queries probe, presumably gather in a few ranges that nearly every query then visits.
- Refining the bisections gains little, because 40 equal cuts do not fall on their boundaries. So the controller tells the
  trainer the division that it expects.
- A wrong expectation still beats the old order. Cutting the order for 40 workers into 20, 39, 50 or 80 ranges gives 7.2,
  9.9, 10.9 and 12.3 first holders, against 8.1, 11.2, 12.5 and 15.2.

## What remains

Choosing holders per batch asks 10.8 workers where the first holders alone are 8.9. With the 2-means order, a greedy set
cover per query needed 9.2 instead of 12.9. Both alternatives would send a batch to more workers, and were not built.
