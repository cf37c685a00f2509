# Admission control

## Problem

The first version admitted 8,192 queries per node. On four machines that sustained 4,800 queries/s, an offered 8,000 made
most answers miss their one-second deadline: the nodes did all the work and delivered almost none of it in time.

## Options

| Option | Why not, or why |
|---|---|
| A fixed limit on requests in progress | The right value is throughput times latency, which differs a hundredfold between collections and machines. |
| Workers refuse when their queue is long | The coordinator has by then routed the query and used other workers. It would also fail over, which moves the overload. Workers keep such a limit only to bound memory. |
| **The coordinator adapts its limit to the latency that it observes** | A refusal costs one HTTP exchange and no worker time. |

## A first controller that failed

It cut the limit to (throughput of the last 100 ms) × (target latency) after two late intervals, and raised it by 3% per
interval while it refused requests. In a simulated FIFO server it kept full goodput. On ten machines it refused 5% of the
requests at a *fifth* of their capacity. The first queries after an import stalled on page faults; throughput during a stall
is near zero, so the limit fell to its floor, and took seconds to recover. The wrong assumption was that throughput during
late intervals measures capacity.

The present one takes the peak throughput of the last seconds, waits for four late intervals, lowers the limit by at most a
tenth per interval below 1.5 times the Little's law value, and raises it in proportion to the slack.

The limit never falls below 64 requests, so a few dozen clients with slow queries are never refused.

## What it costs

The target is a mean, 60 ms by default. On 40 machines the mean reaches it while a third of the CPU is idle, because latency
there comes from the network. The default thus favors latency over throughput; `--target-latency-ms` trades them.

## Admission by work

Counting requests assumed that all cost about the same. With 64 batches in progress, the workers' round-robin scheduling makes all of them
late together, and their hedges double the work. One limit on hits also let one batch get every other search refused.

All figures are single runs of `bench/measure_overload.py`, with three nodes pinned to three cores of a loaded machine. Capacity is the rate of six
closed-loop clients. Goodput exceeds 100% where waiting searches share batches. The runs before and after differ in the probe rule too, which these requests do not use.

| Offered at 2.5 times capacity, 1 s timeout | Goodput before | After, in three runs during development | 503 or 504, before and after |
|---|---|---|---|
| Batches of 256 | 15% | 110, 138, 120% | 1,250; 0 |
| Exact searches | 11% | 168, 180, 181% | 1,320; 0 |
| Exact batches of 16 | 8% | 121, 94, 104% | 312; 0 |

The median refusal takes 2 to 8 ms, and the median answer 440 to 600 ms. These alternatives were rejected by reasoning, without a measurement:

| Option | Why not, or why |
|---|---|
| Weigh the request limit by estimated work | Goodput then depends on the estimate, which is wrong by large factors under sanitizers or contention. Eight closed-loop clients with long timeouts would get 429. |
| One queue for all large searches | A 20 s batch would block 100 ms ones. |
| One queue per collection | Twenty overloaded collections would run twenty searches at once, and all miss their deadlines. |
| **One queue per size class, in which collections take turns** | Only started searches cost work, so a wrong estimate delays a refusal but wastes nothing. |

The first predictor counted running searches in full. In the model test, twenty collections that send in bursts then left the cluster idle and got 88% of its
capacity; counting half of the running work passes 90%.

Small searches keep their controller. From idle, `sivf bench` at 40,000 queries/s on two cores, four times their capacity, got only answers and 429s, before and after.
In alternating runs it answered 10,639 and 8,368 per second before, and 9,325 and 10,910 after. At 2,000 per second a query cost 356 and 381 µs before, and 393 and 390 after;
the noise of that machine is as large as the difference.

### Fairness

Single searches of another collection, at 50 per second, take 2 ms alone.

| Beside | Refused or late, of 300 | p50 |
|---|---|---|
| One client with batches of 1,000 and `k` = 1,000, before | 204 | 3 ms, of those between batches |
| After, in six runs | 0 | 16 to 50 ms |
| Four clients with 10 MB filters, before | 54 | 369 ms |
| With admission by work, and filters compiled off the loop | 0 | 367 and 308 ms |
| With one such search at a time, and one copy of the filter less | 0 | 192 ms; 488 ms with the probe rule |
| With a pause after each round | 0 | 50 and 45 ms |

The wrong guess was that concurrency caused the delay. A profile put 74% of the CPU time in the event loops, mostly copies and page faults: the filter compiles to 20 MB, and
every round sends it to every worker. The pause cost the filtered searches 2 of 9 answers. Sending a filter once per worker, and then naming it, would remove
most copies; it was not built, because a worker that ignored the name would answer unfiltered.

## The memory of responses and writes

| Peak of one node | Before | After |
|---|---|---|
| 24 stalled readers of 10,000 rows of dimension 1,536; the node starts at about 430 MiB | 7,382 MiB; all 5 upserts of 100 rows get 429 | 2,025 MiB; 21 readers get 429, and the upserts succeed |
| Ten clients overwrite 300 MB | 4,516 MiB | 4,343 MiB |

A response's size is known only with its result, so the API refuses it after the read but before the encoding, which is the larger part. Gets are also limited before they start.

The second row is not solved. With `dirty_decay_ms:0` it peaks at 3,350 MiB, so about 1 GB is freed memory. By the code, the rest is up to 768 MiB of replaced rows in the
tail, the previous tail for 5 s, 512 MiB of log entries, the request bodies, and several copies of the tail while a checkpoint is serialized and test-loaded. Compacting
the tail sooner would retain more generations within those 5 s, so a bound needs retention by bytes and a streamed checkpoint.

## The memory of probed lists

A coordinator holds about 20 bytes per query and probed list. Admission counted only the initial lists, and at most 8 million per
request. It cannot know which queries will widen.

| Option | Why not, or why |
|---|---|
| Refuse a search when it widens beyond a limit | One valid batch could then never succeed. |
| Scan the queries in sequential chunks, behind a semaphore | Workers retain a snapshot for 5 s, so a long batch would restart forever under writes. Small filtered searches would wait behind it. |
| **Beyond a limit per node, the workers route** | The hits are equal, nothing waits, and a worker ranks at most 64 queries at a time. Every worker repeats the ranking, and the query needs all segments. |

Up to 4,096 initial lists per query stay outside of that limit, because admission counts them. Otherwise one exhaustive batch would
make all ordinary searches of its node route on every worker.

Peak memory of one of three local nodes, which starts at 54 MiB. The collection has 40,000 rows of dimension 4 in 16,384 lists, and each
request has 1,024 queries. One run each, on a loaded machine.

| Concurrent requests | Before | After |
|---|---|---|
| 8, which widen from 64 lists because only 20 rows are live; all succeed | 1,558 MiB | 285 MiB |
| 16 for all lists; the admitted ones time out after 15 s | 946 MiB, 2 admitted | 479 MiB, 4 admitted |
