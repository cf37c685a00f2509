# Speed on 400 workers

## Questions for separate machines

On 400 workers, release 0.4.0 [kept p99 below 80 ms at no rate](time-on-400-workers.md). One machine has neither the stalls of shared hosts, nor a cost per packet, nor room for the rows.

1. On 40 machines with the same rows per worker: where does a worker's time go, and what does each change gain?
2. On 400 workers: which rate has p99 < 80 ms, also with a paused and a killed worker, and what limits it?

## Result

**The goal of 15,000 queries/s is missed.** With the uniform mix, 8,000/s had p99 63 ms for three minutes, through a pause and a kill. 15,000/s are answered, at a p99 of about 150 ms.
**The Zipf mix was sustained at neither of its two rates,** so no rate is shown for the slower mix. No answer was wrong, and recall was 0.961.

The layout, data and columns are those of the [run of 0.4.0](time-on-400-workers.md), with 230 writes/s. Each row is one model-run trial. The hosts stole 6 to 16% of the workers' time, against 13% then, and that varied by the minute.
Release 0.4.0 did not run on these machines. The searches are of `5cad375e`, with `target_recall` 0.9501 to force its calibration. The load is of `c83237b7`, and the rows with * are of `465bb9dd`, which had another rule for hedges.

| Phase | Time; limit | Half, 90%, last | Compute | Send | Disk | Stolen | Other | Idle | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| **Load** | **686 s; 134 s** | | | | | | | | Only the calibration was changed. |
| Upload | 128 s | 66, 84, 128 s | 36% | 13% | 0% | 11% | 8% | 32% | Up to 2.7 times the median machine's stolen time |
| Training | 170 s | 128, 132, 156 s | 5% | 8% | 0% | 12% | 6% | 68% | Only 31 machines train. |
| Partitioning | 74 s | 64, 68, 74 s | 66% | 8% | 0% | 10% | 7% | 9% | No long tail |
| Building | 210 s | 146, 170, 210 s | 35% | 21% | 0% | 18% | 12% | 14% | Up to a third more work |
| Calibration | 104 s | 102, 102, 104 s | 13% | 8% | 1% | 10% | 5% | 63% | Twice the queries of 0.4.0 |
| **Searches** | **Limit: p50 17, p99 40 ms** | p50, p99 | | | | | | | |
| Uniform, 8,000/s | 75 s | 26, 73 ms | 22% | 9% | 0% | 8% | 5% | 56% | Extra copies are being made after a restart. |
| **The same, with a pause of 30 s and a kill** | 180 s | **23, 63 ms** | 20% | 9% | 0% | 6% | 5% | 61% | No search failed. One of 36 windows had 115 ms, as the pause ended; the others had 58 to 71. |
| Uniform, 10,000/s, with a pause | 180 s | 27, 88 ms | | | | | | | No search failed. The windows had 64 to 225 ms. |
| Uniform, 12,000/s * | 20 s | 36, 140 ms | 28% | 10% | 0% | 11% | 5% | 46% | See below. |
| Uniform, 15,000/s * | 20 s | 46, 149 ms | 29% | 10% | 0% | 12% | 5% | 43% | 9 searches were refused. Four more trials had p99 151 to 163 ms. |
| Zipf, 7,000/s, with a pause | 180 s | 36, 118 ms | | | | | | | 13 refusals. The coordinators lost 13% of their time. |
| Zipf, 10,000/s, with a pause | 180 s | 34, 110 ms | 25% | 10% | 0% | 12% | 5% | 48% | 33 refusals. The coordinators lost 10%, against 5% in the sustained trial. |

Empty cells belong to trials whose load generators started late, so that the machines' counters cover only a part. Shorter uniform trials had p99 57 and 61 ms at 3,000/s *, 64 * and 85 at 6,000, 82 at 8,000, and 92 *, 120 * and 101 at 10,000.
So **8,000/s is not sustained at every level of stolen time.** Zipf's p99 did not fall with the rate, and we did not separate its hot shards from the hosts' noise.

## One query

| Quantity | 0.4.0 | At 8,000/s |
|---|---|---|
| CPU time on the workers; on a coordinator | 34 ms; 2.8 ms | 9.9 ms; 1.4 ms |
| Of the first, background threads | 5 ms | About 0.3 ms |
| Lists, workers | 113, 22 | 142, 19.6 |
| Stored rows read | 670 to 920, at first 40% from the disk | 443, almost all cached |
| Queries with a further round | 26% | 0.5% |
| Hedges per request | 3.8 to 8% | 1.4% |
| Read index, routing, main round: p50 and p99 in ms | 5.4, 26; 0.8, 4.1; 21, 186 | 5.9, 25; 1.7, 6.8; 16, 50 |

The 0.4.0 figures for CPU time are at 6,000/s, and those for stages at 1,000/s. At 9 ms per query plus 2.6 ms of messages, the 312 usable cores would saturate near 27,000/s.

## Each change by itself

The hosts' noise exceeded the gain of any single change on 400 workers, so each was measured on one machine, on 40, or in a model. The entries have the runs.

| Change | Own gain | Measured on |
|---|---|---|
| [Measured list margin and cutoff](measured-pruning.md) | 888,000 to 366,000 row codes | 40 machines |
| [Selection of shards](shard-selection.md) | 16% fewer scans, for 25% more codes | 40 machines |
| [Tighter thresholds](threshold-features.md) | A fifth fewer stored rows | One machine |
| [Removed neighbors](removed-neighbors.md) | Further rounds under writes from 2.2–3.5% to about 0.1% | One machine |
| [Page cache loader](page-cache-loader.md) | 1,255 to at most 13 disk reads per second and machine | 40 machines |
| [Loop over row codes](single-query-scan.md) | 11 to 23% of a request | One core |
| [One thread per worker](loop-executor.md) | 104 to 57 µs per request outside the scan | One machine |
| [Paced feed](feed-pacing.md) | 1,143 to 438 packets per second and machine | 40 machines |
| [Audits' budget](audit-cost.md) | 8–13 cores to about 4 | 40 machines |
| [Steps on the coordinator's loop](inline-steps.md) | Routing and tail from 1.2 to 0.3 ms | One machine |
| [Hedges](slow-workers.md) | p99 at 18,000/s from over 1 s to about 100 ms | Only the model |
| [Admission](admission-minimum.md) | Timely answers at twice the capacity | Only a model |

On 40 machines with 60M rows, the changes up to `850b9bab` together lowered p99 at 1,200/s from 143 to 60 and 62 ms. At 3,000/s it was 82 ms, where 2% had been refused.

## What stands in the way

At 15,000/s, the workers' machines are 43% idle, so the limit is latency and not their CPU time.

1. **The coordinators' side of the network.** A batch sends about 120 requests at once. In a trace, a request spent a median of 1 ms on its worker and 17 ms elsewhere. A coordinator's loop used half a core, and its tunnel 0.4.
   A read index, which asks no worker, had p99 28 ms on a machine without stolen time, and 106 ms on one that lost a third.
2. **The slowest workers.** On the coordinator without stolen time, the round still had p99 128 ms. [Hedges do not help](slow-workers.md#what-stands-in-the-way) where both holders are slow.
3. Probably the extra copies, which move data about every 25 s even under uniform traffic.

| Tried at 15,000/s | Result |
|---|---|
| Clients that wait 0.3 or 0 ms to share a packet, instead of 2.75 | p99 162 ms twice, against 163 |
| 44 coordinators of 2 cores instead of 22 of 4 | p50 50 and p99 248 ms, with audits running and varying rules for hedges. Their machines were a quarter idle. |

Not tried: two coordinators per machine, and fewer bytes per request. The load generator hedges at its own 99th percentile, which cannot lower that percentile; we left it unchanged, so that the figures compare.

The run has two further limits. All rows fit in memory, which 3 billion would not. And no compaction had dropped rows, after which [more queries take a further round](removed-neighbors.md).

## One machine

`scripts/benchmark --dataset embedding --rows 3000000 --mix uniform --duration 20`, alternating on an otherwise idle 32-core EPYC. No answer was wrong.

| | Queries/s per core | CPU per query, µs | Recall | Lists |
|---|---|---|---|---|
| `299724b8` | 190, 201, 275 | 2,952; 2,658; 2,624 | 0.964 to 0.966 | 188 to 197 |
| `00d9c5e1` | 302, 271, 340 | 2,549; 2,401; 1,903 | 0.963 to 0.964 | 134 to 138 |

The ranges overlap, and the host stole 294 s during the first run of `299724b8`. The calibration's reserve was [raised again](shard-selection.md) after `00d9c5e1`, so the final rate may be lower.

## Independent test

A model-run test read the changes up to `3800e6b2`, and ran 28 one-thread workers with dedicated coordinators through 40 kills and 95 pauses. About 22,000 reads after a write were fresh, 30,000 repeated searches were equal,
and no corrupt segment was served. It found an [older loss of recall near deleted rows](bug-removed-neighbors-in-large-collections.md), whose fix it did not see.
It judged the changed tests as strict as before, except that one point of `BatchDelayGrowsWithTheRunningQueriesPerWorker` now expects no delay.

It did not cover partitions with separate roles, feeds of three levels, or the page cache loader under memory pressure. In one run on 17M rows and a loaded machine, audits had not restored recall@10 after 76 s.
