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
