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

**Nothing was changed.** The gain is at most 4 ms of a budget of 80. On a saturated core, `SCHED_IDLE` and yielding left the background thread a sixth and a twelfth of its present share, in one run. An unprivileged thread cannot leave
`SCHED_IDLE`, so a guard against starvation needs yielding, and the loops of builds have no point that they pass every 0.2 ms.
