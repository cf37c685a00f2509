# What features cost searches

`bench/measure_feature_cost.py` runs `sivf bench` at a fixed rate with each feature; [earlier-benchmarks.md](earlier-benchmarks.md#cost-of-features) has its table. Features that
are always on cost nothing measurable. Operations that need CPU raise latency several times, and no remedy has been adopted.

## Errors of method

| Apparent result | Cause | Remedy |
|---|---|---|
| API keys cost 18 to 20%, and dashboards 28% | Each trial's writes stayed in the tail, which averaged 1,000, 2,800 and 5,000 rows in consecutive trials. | A flush before each trial |
| Attributes raise p99 to 87 or 240 ms, in the second round | The shuffle that follows a retraining started 12 s after it, during that trial. | A full compaction after the retraining |

## Latency during operations

Under Linux's autogroups, niceness applies only within a session, and `sivf up` gives each node its own. The guess was that one
node's background thread therefore took the cores of another's searches. It was wrong, or not the main cause: with all nodes in one
session, p50 during a retraining was 39 ms instead of 14 to 30, and 8% of the searches were refused.

A second guess was that the backup command's eight hashing threads delay searches. With a niceness of 15, p50 was 15.4 and 15.0 ms;
without, 13.7 to 15.4. That change was reverted.

Query threads are `SCHED_BATCH`, so they do not preempt a background thread when they wake. These policies were set on the running
nodes of one session, alternately, for two trials of 6 s each during repeated imports:

| Policy | p50, ms | p99, ms |
|---|---|---|
| Current | 30.6, 26.6 | 256, over 1% refused |
| Background threads as `SCHED_IDLE` | 12.7, 9.1 | 65, 89 |
| Background threads with a time slice of 0.1 ms | 19.0, 11.0 | 184, 130 |
| Query threads as `SCHED_OTHER` | 15.4, 9.1 | 308, 152 |

`SCHED_IDLE` was best, but no import finished during its trials. By the scheduler's weights, it leaves background work 1% of a busy
core instead of 10%, so flushes would stall at peak load. It would suit a separate pool for imports and training, which was not built.

`sivf recall` runs its exact scans on the query threads, whose use rose from 0.5 to 1.6 cores while it was repeated.
