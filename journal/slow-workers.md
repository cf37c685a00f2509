# Slow workers among 400

## Problem

[On 400 workers](time-on-400-workers.md), p99 was 139 ms at 1,000 queries/s, and at 6,000/s the slowest machines queued while a fifth of the CPU time was idle. A query waits for 22 workers,
and a tenth of the machines lose over 38% of their time in stalls. We suspected too few latency samples, an exhausted hedge budget and the lack of cancellation. In the model, the first two
were no cause. **Near capacity, the hedges themselves saturate the slowest workers**, and the remaining tail comes from shards whose two holders are both slow.

## The model

`src/coordinator/fanout/fanout_benchmark.cc` runs the product's `SegmentFanout` and `WorkerTracker` in virtual time, with the product's placement, 400 workers and 22 coordinators.

- Two workers share a machine. Its stolen share has the measured distribution, in log-normal slices with a mean of 3 to 9 ms, and rare ones of 100 to 200 ms. A round trip takes 3.4 ms.
- A request costs 0.25 ms plus its share of the query's scans: 30 ms for release 0.4.0 ("costly"), or 6.5 ms, which makes about 12 ms per query.
- It has no batches, disk reads or read index, and admission is a fixed number of queries per coordinator.

With the former policy it saturates at 5,600 to 6,000 queries/s, against the measured 5,330 to 6,230. At 1,000/s it has p50 26 and p99 70 ms, against 31 and 139. Longer stalls fit that row,
but not the empty fan-outs on the same machines, so we attribute the rest to the disk reads and seed rounds of that run. No setting reproduced the p99 of over 1 s at 3,000/s.
**Figures are the model's, unless they name real machines.** They rank options.

## Decisions

Each column adds one change to the previous one. Cells have three seeds.

1. A hedge needs another holder whose predicted overhead *p* is less than the time by which the request is overdue. A holder's present silence counts in *p* and in replica choice.
2. The request must be overdue by *p* (1 + *p* / 25 ms), since a hedge also delays the holder's queue.
3. While a holder has requests outstanding, *p* is at least its last overhead. The budget for [late hedges to such a holder](bug-many-coordinators-overload-workers.md) applies among few workers too.
   On four real workers, every second with a mean latency above 95 ms had 100 to 850 hedges, against at most 10 otherwise.
4. *p* is only the time on the holder itself, which each response reports. See [below](#a-trace-from-40-machines).
5. *p* also includes the coordinator's mean overhead, since hedges lengthen its queues too. See [below](#on-400-workers).

| Scenario | Before | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| Costly, 1,000/s: p99, ms | 68, 71, 70 | 69, 71, 70 | 71, 76, 74 | 72, 77, 75 | 68, 70, 70 | 69, 71, 71 |
| Costly, 3,000/s: p99 | 87, 88, 87 | 84, 86, 83 | 88, 92, 88 | 88, 90, 86 | 84, 86, 85 | 85, 88, 85 |
| Costly, overload: answered per second | 5,608, 6,002, 5,690 | 6,059, 6,360, 6,112 | 6,652, 6,773, 6,738 | 6,684, 6,809, 6,826 | 6,542, 6,700, 6,608 | 6,802, 6,898, 6,890 |
| 15,000/s, a paused worker: p99 | 608, 255, 790 | 240, 77, 76 | 172, 78, 77 | 165, 79, 78 | 162, 78, 75 | 162, 75, 77 |
| 18,000/s: p99 | Over 1,000 | 1,005, 387, 1,002 | 119, 103, 97 | 116, 99, 99 | 125, 107, 99 | 109, 101, 99 |
| Four workers, one paused: p99 | 28, 25, 49 | 26, 25, 50 | 26, 25, 50 | 27, 25, 50 | 25, 25, 49 | 26, 25, 50 |
| Four workers, overload: answered per second | 836, 411, 1,086 | 904, 397, 1,091 | 913, 374, 1,085 | 1,397, 1,129, 1,557 | 1,396, 1,130, 1,558 | 1,400, 1,129, 1,557 |

## A trace from 40 machines

With changes 1 and 2, four coordinators recorded 229,000 requests to 80 workers, at 2,000 queries/s on 60M rows. The workers' machines were half idle, and a fifth of their time was stolen.

| Milliseconds | p50 | p90 | p99 |
|---|---|---|---|
| A request | 9.0 | 22 | 44 |
| Its time on the worker | 0.7 | 2.8 | 13 |
| The rest, on the fastest coordinator; on the slowest | 4.4; 12 | 10; 23 | 25; 43 |
| A round, of 36 requests in the median | 28 | 50 | 84 |

**The model was wrong about where latency arises.** Most of it is in the tunnel and in waking virtual CPUs, and much on the coordinator's side. Change 2 took that for a queue: in the slowest 3% of the rounds,
the decisive hedge left after a median of 62 ms, and then took 23 ms. We replayed the tracker for the 506 hedged requests that took over 60 ms.

| Condition for a hedge | Its age in ms: p50, p90 |
|---|---|
| As recorded; replayed | 46, 74; 38, 63 |
| Change 4 | 29, 52 |
| None | 28, 46 |

In a further replay, a hedge took as long as other requests of that moment. The rounds' p99 was 107 ms without hedges, 65 with a delay of 25 ms, and 63 to 66 with 5 to 15 ms. So the delay stays.

## On 400 workers

At 15,000 queries/s, change 4 was a mistake. Hedges rose from 1.6% of the requests to 10%, and p50 from 46 to 74 ms, although stolen time also rose and that trial varied other settings. A request spent a median of 1 ms on its
worker and 17 ms elsewhere, so the cap of 25 ms on the hedge delay no longer selected stragglers. A replay of 284,000 requests, which ignores that fewer hedges shorten the other requests:

| Condition for a hedge | Hedges per request | p99 of 20 requests of a round, ms |
|---|---|---|
| Change 4 | 0.095 | 123 |
| Change 2 | 0.062 | 129 |
| **Change 5** | 0.041 | 133 |
| No hedges | 0 | 153 |

We then alternated changes 3, 4 and 5 every 10 s, on 44 small coordinators. The windows' p99 ranged from 129 to 634 ms with change 3, from 164 to refusals with change 4, and from 164 to 333 with change 5.
That decides nothing, so change 5 rests on the model and the replay. **No change here was timed against the former policy on real machines.**

## Third copies for slow holders

We built a rule that copies a shard to the fastest worker if all its holders are half again as slow as the median worker. The commit "Copy shards whose holders are all slow to a fast worker" has it, and the next one removes it.

- In the model, about 150 such copies lowered the former policy's p99 at 14,000/s from 126, 118, 265 to 59, 102, 58 ms. With change 1, 220 copies lowered it at 18,000/s from about 1 s in two seeds to 74, 94, 68.
- The stolen shares of 40 real machines had a correlation of 0.72 after one minute and 0.60 after four, so a copy stays useful for a while.
- On 40 machines, p99 fell from 120 to 83 ms within two minutes, but so did the latency of stages that ask no worker. The first move took about a minute.
- On 400 workers, one move of 115 segments coincided with 25 s of refusals. The windows then had a p99 of 159 to 232 ms, against at least 219 before.

One trial per size does not separate the gain from the hosts' noise, and the cost at peak load was plain.

## What stands in the way

At 15,000/s, a round carries a burst of about 120 requests.

1. The coordinator's side. The median time outside the worker was 9 to 36 ms, depending on the coordinator.
2. The slowest 5% of the workers. They ended half of the slowest tenth of the rounds, with a median of 69 ms on the worker. Their hedges left after a median of 70 ms, and took 61 ms.
3. Probably the [extra copies](extra-copies.md). Under uniform traffic they moved up to 53 segments about every 25 s, and in two trials the worst windows followed those moves. Other trials had moves without bad windows.
   The rule prefers the least loaded destination, which tends to be a slow machine that searches avoid.

## Rejected

These ran on earlier settings of the model, mostly at 14,000/s with a paused worker, where change 1 had p99 72, 88 and 74 ms.

| Option | Result |
|---|---|
| Four times the hedge budget | Identical: the budget was never exhausted below overload. |
| Hedging the slowest 12%, or after a fixed 12 ms | Two to three times the hedges, and the same p99. Without change 1, p99 rose from 208 to 377 ms at 12,000/s (one seed). |
| Hedging while up to half of the round is outstanding | 68, 87, 77 against 70, 85, 74 |
| No early hedges | At 18,000/s p99 was 174 to 183 ms: better than change 1 alone, worse than change 2. |
| Weighing a worker's latency eight times more | 70, 85, 74, for 3% more messages, and 9% more under overload |
| More samples per worker, kept longer and clamped at 250 ms | 71, 87, 81 against 68, 87, 77. With change 2, the higher clamp alone cost up to 10 ms. |
| Workers report the mean of all coordinators' samples | 470 against 120 ms (one seed), and more messages. Probably all coordinators then move their load together. |
| Cancelling superseded scans | Not modeled. Hedges are 2% of the requests, and a packet costs about as much as the scan that it would save. An expiry in the request would lose the responses that beat their hedge. |
