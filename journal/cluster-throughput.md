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

## Reaching it

That version held 90,000 queries/s with the uniform mix (p99 77 ms), and no tried rate with Zipf (85 ms at 80,000 and 90,000). At 72,000,
4 of 24 windows of the fault run were above 80 ms, the worst at 220. Each of its two rounds waited 15 ms for the slowest worker.

| Step | p50 and p99 at 100,000, ms |
|---|---|
| Unchanged, on new machines | 52, 92 |
| [A predicted threshold](threshold-prediction.md) instead of the seed round | 40–48, 75–96 |
| [Far fewer extra copies](extra-copies.md#on-40-machines) | The same, without episodes of refusals |
| [Fewer bytes and smaller bursts](client-bursts.md#with-one-round) | 35–40, 67–82 |
| Offsets per list, and a hedge delay of up to 30 ms instead of 20 | 34, 67 |
| Reloaded with [huge pages for all rows](one-machine-throughput.md) and faster reranking; six runs of 180 s | 27–31, 51–59 |

The second and third steps removed or reduced features that we had added for speed. Samples of every node once per second found the extra
copies at first sight, after averages over whole trials had hidden them.

**The first six runs did not count.** Their truth recall was 0.952, but 10,000 Zipf queries had only 0.948, against 0.951 uniform ones.
Zipf(1.0) has the weight of about 90 independent queries, so its recall can differ from the mean by several thousandths however many are
sent. Calibration now adds 0.005 for skew. That raised `nprobe` from 58 to 66, and the six runs were repeated.

**A new log leader caused the last bad window of the fault run,** at 98 ms. It committed a second's writes at once, and every read then
waited until that megabyte had crossed two levels of the feed tree. It now commits 24 kB per 4 ms during its first second. That window had
41 to 49 ms in the next three runs, which also had the last two steps above.

A third of our tuning trials were void. Each run of the load generator left a gap in the IDs, and the next one searched those gaps
linearly. It eventually started late, and then followed the writes of the other processes. That may also explain two processes of an
earlier run that never finished. Clean trials at 110,000 showed no gain from weighing latency more, a larger penalty per worker, later log
hedges, or more even turns among coordinators: p99 was 65 to 72 ms, against 61 and 80 unchanged.

## What limits it now

At 100,000 queries/s, the mean stages are: the rest of the burst 1.8 ms, routing 3.3, the round 14, tail 1.7. The read index takes 10 ms
meanwhile. The cluster answers 160,000 queries/s without a latency limit, still with 0.8 idle cores per node.

1. **The tunnel.** It takes a third of the busy CPU and most of the round. Two thirds of the bytes are the query vector, sent to ten workers.
2. **The log's hosts.** Two also run etcd, and they have up to twice the packets. Writes wait for them, and miss their 50 ms.
3. **Loose thresholds.** A prediction costs about a tenth more scan time than a seed round.
