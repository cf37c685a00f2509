# The fan-out on 400 workers

## Problem

In the [first run on 400 workers](400-workers.md), a query asked 21 workers, waited 17 ms for its batch, and the tunnel used more CPU time than the scans.
We expected the workers per query to be the largest lever. It is not: the scans are, and two fixed costs were mistakes.

## Idle connections

An import connects all pairs of workers, and each connection then exchanged heartbeats forever. A node with more than 64 peers now closes a bulk connection after 90 s
without a call. That outlasts the 60 s between flushes, so the holders of a shard stay connected. Interactive connections stay, since a search would wait for the handshake.

100 workers on four cores of a loaded machine, idle after an import of 800,000 rows. One run, with two samples of 10 s before the timeout and nine after it:

| | Connections | Packets per second | Workers' cores |
|---|---|---|---|
| Before | 11,000 | 47,000 to 49,000 | 1.80 to 1.88 |
| After | 2,950 | 13,000 to 14,000 | 0.77 to 0.85 |

The closed connections grow with the square of the workers. By extrapolation, each of 400 workers sent and received 3,400 such packets per second, more than for 15,000 queries/s.

## Method of the offline studies

**Lists.** The product's training, with a quarter of the rows in its first eight rounds, its list order and its probe rule at level 8, for 17,321 lists of 300M × 768 `embedding` rows.
The list sizes come from 6M rows. The hits are the top 4 of 2,000 queries among 24M rows, so a share has a standard error near 0.002. Only the first round is modeled.

**Latency.** A queueing model around the product's `SegmentFanout` and `WorkerTracker`, with 400 workers and 22 coordinators. Its costs are assumptions: 0.45 ms per request and
8 ms per million probed rows, near those measured on 40 machines; 2 ms per message; machines up to twice as slow, which stall for 30 ms every 3 s. It ranks options, and predicts no rate.

## Placement stays

Load is the busiest worker's over the mean, under uniform queries. Each query has a greedy cover of its own.

| Placement; unit of dropping | Workers | Rows probed | Share of hits | Load | Model's p99 at 9,000/s, three seeds |
|---|---|---|---|---|---|
| Today's; no dropping | 21.0 | 1.51M | 0.959 | 1.20 | |
| **Today's; shards** | 15.7 | 1.69M | 0.956 | 1.28 | 51 to 53 ms |
| Today's; four adjacent shards | 14.8 | 1.65M | 0.956 | 1.41 | |
| Two shards per worker | 14.6 | 1.68M | 0.957 | 1.30 | |
| Second copies on the next worker; four shards | 11.7 | 1.65M | 0.956 | 1.62 | 217 to 591 ms |
| Mirrored pairs; a pair's eight shards | 11.7 | 1.63M | 0.957 | 1.84 | Overloaded |

- Fewer workers save about 2 ms of 21 per query, and the busiest worker saturates sooner. It also has fewer peers that can take its load when it is slow.
- At an equal share of the hits, dropping costs a fifth more rows and saves four workers, which is about the same CPU time.
- The cluster's 21 workers probably include further rounds, which 16% of the queries took on 40 machines. In the model, batches and avoiding slow workers add one or two.
- We suspected that the shards' cuts drift away from the [partition's](list-partition.md) ranges. Cutting by the training's own weights gave 16.3 workers, so nothing is lost there.
  Without the partition, a query asks 22.2.
- No variant of the partition helped: rows in place of centroids as its queries gave 15.5 to 17.2, and 24 to 200 lists per query in place of 64 gave 16.3 to 17.8.
- The model first put adjacent workers on one machine, as zones forbid. Stalls of both holders then made up its p99, and hid every other effect.

## The batch delay

A search waited up to 24 ms whenever an earlier batch was running. Queries share few messages until there is about one per worker, so the delay is now that multiplied by the
coordinator's running queries per worker, up to 1. Under overload they accumulate, and the batches grow again. Clusters of up to seven workers, filtered searches and collections without shards keep
the full delay, because their queries ask most workers.

| Model, two seeds | Mean wait, ms | p50, p99 in ms | Messages per query |
|---|---|---|---|
| 3,000/s: 24 ms | 7.6 | 28 to 29, 50 to 53 | 13.9 |
| Proportional | 1.5 | 21, 35 to 37 | 14.9 |
| 9,000/s: 24 ms | 14.6 | 48, 75 to 76 | 9.7 |
| Proportional | 2.0 | 28, 51 to 52 | 13.1 |

The waits include 1.4 ms in the client. The price is more messages, and a read index for each further batch.

With ten coordinators and ten workers as processes on four loaded cores, at 150 queries/s, the wait's p99 was 2.7, 9.2 and 9.7 ms against 7.5, 19.4 and 16.2, in alternating runs.
The searches' own p99 followed the machine's other load.

A constant delay of 4 ms for more than 64 workers was built first. It would have left the wait on 40 machines, where it was a third of the p99 at 4,000 queries/s.

## Not changed

At 11,500 queries/s the model's workers are 72% busy, and some saturate. In single runs, no other weight of a worker's latency or of a further worker gave a clear gain.
Fewer or later hedges lowered the p99 from 517 ms to 200 to 280 there, still far above 80; [overload](bug-many-coordinators-overload-workers.md) has its own fix.

A float16 query would save 1,536 bytes per request, or by the tunnel's figures 6 µs of 116. The read index already overlaps the round.
