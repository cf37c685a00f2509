# Waiting for the slowest worker

## Problem

A batch asks about 30 of 40 workers in its seed round and nearly all in its main round, and waited for the slowest each
time. One query needs 1 worker and then 13. We recorded every request of three seconds at 80,000 queries/s on 300M rows:

| Milliseconds | Median | p90 | p99 | Slowest of its round, mean |
|---|---|---|---|---|
| Seed request | 5.3 | 9.5 | 17.7 | 13.5 |
| Main request | 6.9 | 12.5 | 25.4 | 17.7 |
| Of the latter, in the worker's queue | 0.1 | 1.0 | 4.5 | 1.7 |
| Scanning | 1.0 | 3.3 | 9.3 | 3.1 |
| In the network and the event loops | 5.2 | 8.7 | 16.0 | 11.5 |

So a round took 2.5 times its median request. One machine, which lost two of its four cores to other tenants, had a mean of
30 ms and was the slowest in a fifth of the main rounds. It still got 40% of the usual number of requests.

## Options

| Option | Outcome |
|---|---|
| A coroutine per query, and a batcher per stage | Not built. Stragglers would join later batches, whose snapshot differs. |
| End the seed round early, and search the stragglers' queries without a threshold | Not built. Such a query builds a top 50 on every worker, an estimated four times the CPU. |
| Drop the seed round, and predict the threshold | Measured again on 26,000 queries at full size. The relative error was 0.09 with any number of centroid distances, so 1% of repetitions needs a margin of 0.20, against the seed round's mean excess of 0.09. Rows grow with the 11th power of the bound. Not built. |
| **Split the batch** when few targets are outstanding | Built. Queries that have all their segments go on, and the rest follow as a smaller batch. |
| **Avoid a worker that is far slower than the mean** | Built. |

A split after the seed round costs another fan-out, so its grace period is half of the round so far. After the main round it
costs one more pass over the tail, and the period is 0.15.

## Measurements

Single runs of 6 to 10 s, between which p50 varies by about 5 ms with the other tenants' load:

| Change | Setting | Result |
|---|---|---|
| Splitting off, against on | 80,000 offered, near saturation | p50 74.6 against 69.6 ms; 48,300 against 54,800 answers/s within 80 ms |
| No split after the seed round | 70,000 | p50 52.6 against 53.7 ms, and 11% fewer requests. No gain is shown for this half. |
| Grace periods of 0.2 and 0.05 | 80,000 | Within the noise, and more requests |
| Latency weighed 16 times more | 70,000 | Within the noise |
| Excess beyond half the mean counted fully, and remembered for 2 s | 160,000 on 30M rows | A machine that lost 1.8 cores scanned for 0.10 cores, against a mean of 1.33. Before, one that lost 1.9 scanned for 0.66 against 1.47. |

The split after the seed round stays because of its worst case: without it, every query of a batch waits for the hedge of a
paused worker, and for a quarter of the timeout if both holders of one shard are silent.
