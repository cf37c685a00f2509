# Throughput on 40 machines

## Problem

The target is 100,000 queries/s at p99 < 80 ms on 40 machines of 4 cores, with 300M rows. The estimate before any run was
1.2 ms of CPU per query, so we expected CPU to be the limit. It is not: the latency limit is reached with a third of the CPU
idle. The machines are virtual, their traffic is tunneled through their own cores, and other tenants took up to 0.45 of
a server's cores at times. Unless a duration is given, each figure is one run of 10 to 25 s, so differences of a few
milliseconds are noise.

## The path

| Step | Setting | Result |
|---|---|---|
| First version | 4 machines, 10M rows, row ranges | 4,800 queries/s; 300 per core |
| Row ranges at full size | 40 machines, 600 segments, 38 workers per query | p50 23 ms at 3,000 queries/s; overloaded at 6,000 |
| List ranges and a [seed round](threshold-seeding.md) | 10 machines, 30M rows | About 22,000 queries/s at p50 46–51 ms |
| Plus sub-lists and the [early search](early-search.md) | 40 machines | p99 58 ms at 30,000; 75 ms at best at 50,000; 105 ms at 60,000 |

Row ranges collapse sooner than the 17,000 that message costs predict, and batching does not rescue them. Our explanation,
not confirmed by a profile: every worker prepares the query for all 60 lists and builds its own top 50. On the idle cluster,
one search took 6–9 ms with shared routing and 8–10 ms with 602 rankings, and returned the same hits.

## Where the time goes

At 60,000 queries/s, per node:

| CPU, cores | | Mean latency, ms | |
|---|---|---|---|
| Scans, routing, tail | 1.25 | Waiting for the batch | 13 |
| The tunnel | 1.0 | Routing 36 queries | 5 |
| Event loop | 0.38 | Seed round | 13 |
| HTTP | 0.1 | Main round | 15 |
| Idle | 1.2 | Tail and merge | 2 |

A round's scans take about 1 ms per worker. The rest is the network: a read index, one exchange with two replicas and no
scan, took 11 ms under this load, and TCP's smoothed round trip had a median of 9 ms against a minimum of 1 ms. It grows with
the cluster's message rate.

## Experiments

One parameter at a time, changed at run time under constant load:

| Change | Expected | Observed |
|---|---|---|
| Hedge early and often (10 ms, 25% budget) | Shorter rounds | Rounds of 31 and 40 ms instead of 13 and 15; p50 from 57 to 135 ms |
| A moderate version (2 deviations, 12%) | The same | p50 +3 ms, and one window at 615 ms |
| Batch delay 16 ms instead of 24 | −4 ms | +4 ms: a fifth more messages |
| Batch delay 32 or 40 ms | More capacity | p50 +2 to +4 ms; p99 about equal |
| Only 20 nodes as coordinators | Half the messages | Worse, 100 against 83 ms at 75,000: their tunnels queue |
| Scan threads as `SCHED_IDLE` | Faster wake-ups of the tunnel and the loop | No change. Guest scheduling was our main suspect, wrongly. |
| Not splitting a worker's request among threads | Fewer wake-ups | 0 to −4 ms |
| Routing in chunks of 16 or 12 instead of 32 | −2 ms | −1 ms |
| Weighing a worker's latency 4 times more, or less | Better balance | Within noise |
| Accepting 0.5–3 ms of imbalance to ask one worker less | Fewer messages | p50 from 50 to 43 ms at 55,000; 65,000 reached p99 77 ms in calm windows |

Every change that added messages lost, including those meant to cut latency. Two spikes remained in the 5-second windows.

**Hedge storms.** Half-second samples of all nodes showed one cluster-wide second in which idle time halved and rounds took
50 ms, with no maintenance commit near it. Hedges ran at five times their usual rate: a stall makes every request late, and each
hedge fans out to up to four other holders. A request is now hedged only when at most a tenth of its round is outstanding.
The worst windows of the long runs then had 155–192 ms.

**Flushes.** In a 3-minute run at 48,000 queries/s, p99 was 98 ms although two thirds of the windows were below 80. The others, at
up to 147 ms, came every 19 s, the flush period. A commit makes the batches in flight repeat, and every node copies a manifest
of 1,200 segments and opens its new ones; we did not separate these. A sharded collection of this size now flushes at 80,000
rows. That makes the spike rarer and does not remove it.

## Toward 100,000

The version above sustained 40,000 queries/s for three minutes with the Zipf mix (p99 72 ms; 90 ms at 45,000). Then:

| Step | Result |
|---|---|
| [Locked rows](locked-rows.md) | On 5 machines, from overload at 12,000 to 16,000 |
| The [gRPC stream](grpc.md) | On 5 machines, 22,000 at p99 76 ms |
| Both, with [batch splitting](straggler-splitting.md) and [client bursts](client-bursts.md) | On 40 machines, 80,000 at p99 83–93 ms; 100,000 at p50 92 ms |
| [Projected codes](projected-codes.md), a better list order and centroids, early routing, avoiding slow workers | 80,000 at p99 60 ms; 100,000 at p50 42 and p99 75 ms |

The last row also ran on quieter hosts, which took 0.07 cores per node instead of 0.14–0.19, so not all of its gain is ours.
Twenty minutes later they took 0.12, and three minutes at 100,000 had p99 85 ms. Ten-second trials flatter. We expected
Zipf at 80,000 to pass easily, and it was as slow as at 90,000, on hosts that by then took 0.22 cores.

Single trials of 6 s at 100,000, against p99 77 and 82 ms unchanged. None was kept:

| Change | p99, ms |
|---|---|
| Group commit every 8 ms, and log hedges after 20 ms | 76 |
| That, and avoiding workers that are a sixth slower than the mean | 89 |
| That, and hedging after 14 ms, with more requests outstanding | 81 |
| That, and dividing a worker's request among threads sooner | 81 |
| That, and a smaller penalty for asking another worker | 90 |

## What limits it now

At 100,000 queries/s, the mean stages are: waiting for the rest of the burst 4.3 ms, routing a part 3.5, seed round 14.7, main
round 16.2, tail 2.3. The cluster answers 125,000 queries/s without a latency limit, still with 1.3 idle cores per node.

1. **The slowest worker of a round**, mostly time in the tunnel. Asking only first holders would cut the workers per query
   from 10.8 to 8.9 in simulation.
2. **The log's hosts.** The first three node IDs got the log, and two of them also run etcd. They had up to twice the packets.
3. **Hot shards under Zipf.** Their copies are made at peak load, and the first windows of a run are the worst.
4. **Unexplained:** two windows at 220 and 157 ms, 10 to 20 s after a node was killed, and the log falling behind at the start of
   10,000 writes/s. The killed node's catch-up may be involved in the second.
