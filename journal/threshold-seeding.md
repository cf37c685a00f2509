# Seeding the threshold

## Problem

A worker that starts without a threshold builds a top 50 of its own, although most of those rows cannot be in the result.
In a profile of the first version, refining, reranking and liveness checks took about 110 µs per query and worker. With
list-range segments a query visits 13 of 40 workers, so that alone would be 1.4 ms of the 1.6 ms that 100,000 queries/s
allow. Each worker also returned 1.2 KB per query.

Because selection uses a key that depends only on the query and the row, any upper bound on the k-th key may be sent to
the workers without changing the result.

## Options

**Predict the bound from the centroid distances, and repeat the query if fewer than k rows pass.** This needs one round.
We fitted the 50th distance by least squares, on 2M `catalog` rows with 2,048 lists and 2,000 queries. The table has the
mean number of rows within the predicted bound; 50 would be ideal.

| Features | Relative error | 10% repeated | 2% | 1% |
|---|---|---|---|---|
| None | 0.33 | 1,497 | 2,396 | 2,611 |
| Nearest centroid's distance | 0.13 | 243 | 670 | 933 |
| Distances of centroids 1, 4 and 32 | 0.12 | 178 | 346 | 452 |
| Seven distances, list radii and sizes | 0.11 | 146 | 243 | 300 |

We had guessed an error of 6% and 2.5 times the ideal row count. Repetitions must stay below 1% to keep out of p99, which
leaves a bound six to nine times too loose. It was not built then, but [later replaced the seed round](threshold-prediction.md) for most searches.

**Ask each worker for fewer than k rows.** That suits rows placed at random. With list ranges, one worker holds about half of
the result. It was not built, so the row-range layout still pays for a top k on every worker.

**Ask the workers of the nearest lists first.** Their k-th key is a true bound, so nothing is ever repeated. It costs a
round trip and more messages.

## Measurements

Ten machines of 4 cores, 30M rows, 8,192 lists, one short run each:

| Offered queries/s | With the seed round | Without |
|---|---|---|
| 5,000 or 10,000 | p50 26 ms | p50 21 ms |
| 20,000 | | overloaded: p50 72 ms, 9% refused |
| 25,000 | p50 47 ms, 6% refused | |

The run without had a higher admission target, so the refusals understate the difference. `--seed-thresholds false`
remains for clusters that are far from saturated and want the round trip back.

On 40 machines at 55,000 queries/s, seeding from the groups of the nearest 6 lists gave p50 56–59 ms, from the nearest 2
lists 49–50 ms, and from the nearest list 49–53 ms with a tenth fewer messages. The default is one list per 128 probed.

The seed round has a quarter of the remaining time. If a group does not answer, its queries scan all their lists in the main
round. Otherwise one silent group would have used the whole timeout, and every other segment would be reported as missing.
