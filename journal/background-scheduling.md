# How background threads yield a core

**Problem.** Query threads are `SCHED_BATCH`, so a query waits for the rest of a background thread's time slice. [Trials on a cluster](feature-cost.md#latency-during-operations) favored `SCHED_IDLE`, which starves flushes at peak load.

A microbenchmark on one core, under Linux 7.3: queries of 1 ms arrive 500 times per second, beside one busy thread with a niceness 10 higher. Two runs of 1,000 queries, on a loaded machine.

| Policy | p50, ms | p99, ms |
|---|---|---|
| Current | 2.8, 3.9 | 8.2, 8.4 |
| A background time slice of 0.1 ms | 2.7, 3.1 | 7.7, 11.1 |
| Background threads as `SCHED_IDLE` | 1.5, 1.2 | 6.1, 4.2 |
| Query threads as `SCHED_OTHER` | 1.4, 1.4 | 8.5, 9.0 |
| `sched_yield` after each 0.2 ms of background work | 1.3, 1.4 | 6.7, 5.1 |

**None of these was chosen.** The gain is at most 4 ms of a budget of 80. On a saturated core, `SCHED_IDLE` and yielding left the background thread a sixth and a twelfth of its present share, in one run. An unprivileged thread cannot leave
`SCHED_IDLE`, so it allows no guard against starvation.

## What that microbenchmark missed

It had one core. With four, Linux queues two query threads on one core while a background thread has another to itself. At a niceness 10 higher, background threads should get a tenth of a
contended core. During a calibration they got 30 to 45% of a node's four cores, in samples of 0.2 s in which searches took 70 to 140 ms.

All following runs have four nodes on 4 cores each of an otherwise idle AVX2 EPYC, `embedding` 3M × 768, and 2,000 writes/s.

## Calibrations

After a tenth of new rows, which is three minutes of the benchmark's writes, a calibration searches on the query threads for minutes. Its scans alternate with those of users, but one step of it
takes tens of milliseconds, and one of theirs about two. The [timeline](main-job-rates.md#timeline) had a peak of up to 400 ms every 1.5 s.

| Refused searches in 20 s, during a calibration | 3,910/s offered | 3,230/s offered, with up to 2 cores stolen |
|---|---|---|
| On the query threads | 10,402 | 8,417; 9,388; 10,581 |
| On the background threads | 1,316 | |
| That, and variant 1 of the pauses below | | 241; 279; 1,387 |

A worker now runs them on the background threads from a million rows. Smaller calibrations have short steps, and would only wait behind builds.
That was wrong for 768 dimensions, so the limit is now 100,000 rows. One-thread nodes on four loaded cores held 300,000 × 768 rows, and got 400 searches and 1,500 writes per second for 70 s; a recalibration began after about 35 s.
In three alternating runs, 944, 614 and 1,404 searches failed with the calibration on the query threads, and none on the background threads. The worst 5 s windows then still had a p99 of 118, 264 and 327 ms.
A third queue of the query threads was not built: with no search waiting for an instant, all threads could begin a long step.

## Pauses

`ThreadPool::YieldCore` pauses a background thread while the running closures of both pools occupy all cores. A pause lasts at most 8 times the CPU time since the previous opportunity,
so a thread keeps the share that its niceness promises. The variants alternated every 0.7 s within each run, in random order. Cells are the percentage of searches that spent over 70 ms in their node.

| Variant | During a calibration; 3,600/s for 40 s | Otherwise; 4,656, 4,464 and 4,320/s for 50 s |
|---|---|---|
| 0. No pause | 50.7; 26.9; 34.1 | 4.2; 4.6; 5.8 |
| 1. Pauses before closures, and between lists, queries and the iterations of `ParallelFor` | 12.1; 6.3; 13.9 | 6.1; 9.3; 5.1 |
| **2. Also within a scan, every 4,096 refinements** | 3.4; 1.8; 3.3 | 2.6; 6.8; 4.5 |
| 3. That, and one core reserved for the event loop | 8.0; 0.7; 5.5 | 1.9; 9.8; 2.7 |

The gain is tenfold beside heavy background work, and not measurable beside flushes and audits, which take 6% of the CPU time. Builds of imports and retrainings have the same pauses, but were not measured under load.
Nodes with fewer than four threads do not pause: one batch would stop all their background work, and no gain was measured there.
