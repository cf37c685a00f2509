# Predicting the threshold

## Problem

At 100,000 queries/s on 40 machines, the [seed round](threshold-seeding.md) took 15 ms and a third of the requests, only to learn a
threshold. We had twice rejected predicting it, because a bound that fails for 1% of the queries admits six to nine times too many
rows. That reasoning had two errors. We assumed that the scan's cost grows with those rows, and never measured it. We also treated a
repetition as a failure, although it takes two rounds, as every query did then.

## Options

`worker_benchmark`, changed to 12 workers per query with uneven shares of its lists. Two runs each on a loaded machine. The threshold
is the key of the given rank. A *limit* asks a worker for 3 rows plus 2.5 times its expected share of the 50.

| Option | Threshold | µs per query |
|---|---|---|
| Seed round; its worker has no threshold | 100, or 200 | 159 and 138, or 185 and 181 |
| Neither | | 639, 516 |
| Limits, with an exact refill | | 363, 294 |
| Limits and a prediction | 1,000 | 320, 261 |
| The same | 400 | 202, 164 |
| The same | 200 | 181, 130 |
| **A prediction alone** | 200 | 178, 131 |

We set out to build the limits, which need no model and refill from only one worker. They cost twice the CPU: the third row of a distant
worker is a far looser threshold than the 400th of the collection. They add nothing to a moderate prediction, so they were dropped.

## The model

Its features, fit and margin [have since changed](threshold-features.md).

Each coordinator fits the logarithm of the k-th key to those of four centroid distances, by least squares over its last 2,048 queries.
The margin is the residual that one in 64 exceeds. Nothing is stored or sent, and a restarted node seeds its first 256 queries.

Single trials of 8 to 15 s at 100,000 or 110,000 queries/s on 40 machines. Identical trials differ by up to 7 ms at the median.

| Step | p50, ms | p99, ms | Query threads, µs | Requests per node and second |
|---|---|---|---|---|
| Seed round | 52 | 92 | 540 | 1,350 |
| Prediction, in four trials | 40–48 | 75–96 | 600–640 | 980 |
| One repetition in 20 | 51 | 101 | 620 | 1,360 |
| One in 250 | 48 | 90 | 670 | 750 |
| After [smaller bursts](client-bursts.md#with-one-round), Zipf | 35–40 | 67–82 | 620 | 1,630 |
| Plus an offset per list, and later hedges, uniform | 34 | 67 | 590 | 1,670 |
| The same, Zipf at 110,000 | 34–41 | 61–80 | 515 | 1,690 |

An offset follows the residuals of the queries that have its list among their nearest eight. It helps most under skew, since popular
regions are learned within a second. It is no result cache: every query scans all its lists.

## Other data

CPU µs per query of eight nodes on one loaded machine, in three runs. The second of two passes over 2,000 queries was timed, before
offsets existed.

| Dataset | No threshold | Seed round | Prediction | Repeated |
|---|---|---|---|---|
| all-MiniLM-L6-v2 embeddings | 662, 475, 481 | 280, 321, 320 | 316, 309, 327 | 1.5% |
| Fashion-MNIST, which probes few lists | 208, 218, 201 | 239, 206, 225 | 233, 248, 205 | 1.5% |

## Mistakes

- The model first gave way to the seed round when its margin doubled the rows 4.5 times. Under Zipf, coordinators came close enough to
  alternate between the two. The limit is now 6.
- A model that was too loose was discarded, and offsets learned only beside a model. After a change of scale, 256 wrong offsets
  therefore stayed forever. A unit test found it. A loose model now keeps learning, and each update is bounded.
- A test with two silent holders showed an older defect: if one query of a request needed a repetition, its timeout replaced another
  query's refusal, and the missing segments were not named.

The seed round remains for filters, for `allow_partial`, which has no time left for a repetition, and for small clusters.
