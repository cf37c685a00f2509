# What breaks the p99 on one machine

**Problem.** At the [sustained rate](main-job-rates.md), a third of the cores is idle, and no timeline of a failed trial existed.

**Method.** `12b76dbc`, with the nodes, pinning, linger and writes of `scripts/benchmark`, on 3M × 768 `embedding` rows and an idle EPYC. Each run starts a copy of one loaded cluster, and offers 5,452 queries/s for 40 s,
which no run sustained. Every 0.9 s, a script read the threads' CPU time, the mean latency, the tail's size and the hedges. The variant flushes at 24 MiB instead of 64. The two alternated.

| | 64 MiB | 24 MiB |
|---|---|---|
| CPU per query, µs | 2,604; 2,251; 2,408 | 2,315; 2,527; 2,098 |
| p50, ms | 48, 31, 37 | 33, 41, 26 |
| 5 s windows with p99 < 80 ms, of 8 | 1, 4, 1 | 5, 2, 6 |
| Mean tail rows | 13,300 to 15,000 | 6,100 to 7,000 |

No single stall leaves the cores idle. The peaks are a sum:

| Cause | Evidence |
|---|---|
| Other threads | Event loops take 1.2 to 1.8 cores, background threads about 0.8 and up to 2.6, and disk threads 0.2 to 0.8. The mean latency exceeds 60 ms when the query threads reach 3.0 of a node's 4 cores. |
| The cost of a query drifts | The query threads need 8 to 9 cores in the first seconds, and 10 to 12 at the end of the first flush period. They do not return to the first value after the flush, which leaves small segments. The host's drift is not separated from this. |
| Hedges amplify a peak | Each sample with a mean latency above 95 ms had 100 to 850 hedges, against typically under 10. Among four workers, one repeats a quarter of a round. They predate the rule that hedges only to faster holders. |
| [Calibrations](background-scheduling.md#calibrations) | None was due in these runs. One follows each tenth of added rows, about every 190 s of this benchmark. |

**The earlier flush was not kept.** It may help, but its median CPU time lies within the other's range, and it rewrites more bytes.

**Wrong guess.** A local run on 500,000 rows collapsed after a flush, and we first suspected a raised effort level. It was a calibration on the query threads, which is fixed, but does not occur from a million rows.
