# Which work a query thread takes first

**Problem.** A batch of searches uses the query threads three times: for routing, for the scans, and for the tail merge. With one FIFO queue, it waited
behind the scans of other batches each time, although the first and last steps are short. In `b5c54c8`, half of the cores were idle when p99 reached 80 ms.

**Decision.** The pool has a second queue for the routing and the tail merge of batches of at most 256 queries. At most four of its closures start in a row
while a scan waits, so it cannot starve the scans.

## Measurements

`d6942c3` with a temporary switch for each variant. Four nodes on 4 cores each of an idle AVX2 EPYC; `embedding`, 3M × 768; 2,000 writes/s. Each run restarts
a copy of one loaded cluster, and offers 4,706 queries/s for 20 s. That is above the sustained rate: every run missed 80 ms and refused some of its 94,000 searches.

| Variant | p50, ms | Failed requests | Routing, ms | Scan round, ms | Tail merge, ms | CPU per query, µs |
|---|---|---|---|---|---|---|
| **Two queues** | 42, 51, 37 | 264, 1,009, 870 | 2.1, 2.2, 2.0 | 13.6, 16.6, 12.7 | 2.7, 3.0, 2.5 | 2,992, 3,102, 2,901 |
| One queue | 71, 61 | 3,322, 2,332 | 5.0, 4.8 | 16.5, 15.3 | 6.0, 5.6 | 3,322, 3,194 |
| Background threads as `SCHED_IDLE` | 56, 52 | 1,305, 875 | 2.3, 2.2 | 17.6, 16.9 | 3.2, 3.2 | 3,230, 3,183 |
| One background thread | 73 | 7,305 | 2.4 | 22.4 | 3.3 | 3,486 |
| Query threads as `SCHED_OTHER` | 53 | 2,297 | 2.3 | 18.0 | 3.2 | 3,162 |
| A scan is divided among threads from 4 MiB each, instead of 16 | 54, 38 | 1,928, 444 | 2.3, 2.1 | 20.5, 13.1 | 2.9, 2.7 | 3,217, 2,965 |
| A fifth of the batch delay | 55 | 2,158 | 2.2 | 19.5 | 3.0 | 3,216 |
| That, `SCHED_IDLE` and 4 MiB | 50 | 3,119 | 2.2 | 19.9 | 3.2 | 3,244 |

The second queue halves both short stages, by 6 ms together. The other columns follow the CPU time per query, which drifted by a tenth between runs, so the
effect on the sustained rate is not established. No other variant was better than the default, and none was kept.

## Where the cores go

At that rate the nodes used 13.5 to 14.4 of their 16 cores: 11.5 for query threads, 1.4 for the event loops, 0.4 each for background and disk threads,
and 0.2 for HTTP. Query threads also waited 2.2 cores' worth in the kernel's run queues. In samples of half a second, background threads took at most 2 cores,
and the mean scan round then rose from about 10 to 20 ms. At 2,500 queries/s, p99 was 32 to 47 ms in seven runs of 10 s, and a query cost 2,290 to 2,630 µs.

So the throughput is limited by the CPU time per query. The [sustained rate](main-job-rates.md) is lower, and still leaves a third of the cores idle.

## Wrong guesses

- I expected background threads to displace query threads, because the trials that failed on `6b5f762` coincided with flushes at 9 to 11 busy cores. But
  `SCHED_IDLE`, under which they cannot, changed nothing.
- I read `sivf_search_widenings_total` as a second round for 45% of the queries. It also counts the rounds of calibrations. Its increase under load, on
  1M × 256, was 12.5% of the queries.
