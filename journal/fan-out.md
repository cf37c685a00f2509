# Fan-out, hedging and batching

## Problem

A query waits for its slowest worker, and a message costs more than the scan that it requests (116 µs of CPU on each
side on the test cluster). Workers must therefore get few messages and return merged results, and a slow worker must be
bypassed without counting a row twice or omitting a segment.

## Merged responses against hedging

With declustered copies, the segments of one slow worker are spread over many other holders. If a hedge for some of them
returns, and then the original returns all of them merged, the two responses overlap.

| Option | Consequence |
|---|---|
| One result list per segment | No overlap problem, but replies grow with the segment count: 15 times at the target scale. |
| Merge all responses and remove duplicate IDs | Right, because results are pure. But "fewer than k rows" can no longer be read from the counts, and statistics count rows twice. |
| **Each retry covers a subset of the attempt that it repeats** | Attempts form a forest. A response supersedes its descendants, so accepted responses are always disjoint. |

The missing segments are then simply the leaves without an accepted ancestor.

## When to hedge

The delay is TCP's retransmission estimator over the latency that exceeds the expected scan time, clamped to 4–20 ms.
Subtracting the expected scan time matters: without it, every exact search over all lists would be sent twice.

A budget of one hedge per twenty [first attempts](scaling.md) keeps an overloaded cluster from doubling its own load. A budget alone would let
a paused worker cause refusals once the budget is spent, so an attempt is hedged unconditionally after a quarter of its
timeout. Replica choice keeps that case rare: a worker with outstanding requests that has been silent for one hedge delay
is avoided, so only the requests of the first few milliseconds of a pause need a hedge.

## The tail is scanned last

Scanning the tail while the workers scan would hide its latency. But a scan that starts without a threshold rescores about
k·ln(n/k) rows in float64 (an estimate: 300 of 20,000), and needs a thread handoff of its own. After the merge, the
segments' threshold excludes nearly all tail rows, and one closure merges, scans and sorts.

## Batching

A batch is a list of queries with equal options, so a coalesced batch and a `search_batch` request run the same code. The
next batch starts when no batch is running, or after a maximum delay. An idle node thus adds no delay, and a batch that
waits for a paused worker does not hold up the following ones.
