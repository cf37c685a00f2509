# Latency spikes from maintenance

## Problem

On 40 machines, 5-second windows with maintenance had a p99 of 130 to 190 ms, against 55 ms for the others. A batch of
searches waits for about 30 workers, so a stall of any one node delays nearly every search.

## Reproduction

Forty nodes ran on one 32-core machine, with 1.7M × 128 rows in 160 shards and 480 to 960 segments, 2,000 writes/s and 200
queries/s. The load average was 60 to 100, so latency said little. We sampled each thread's CPU time and each event loop's
page faults every 100 ms instead, for one run of 212 s per version.

| Highest value per 100 ms | Median before | Before | First four changes | All changes |
|---|---|---|---|---|
| Event loop, ms, mean of all nodes | 8 | 28 | 12 | 12 |
| Event loop, ms, busiest node | 22 | 74 | 43 | 71 |
| Page faults of the event loop, mean of all nodes | 27 | 2,061 | 578 | 529 |
| Background threads, ms, mean of all nodes | 0 | 9.7 | 1.6 | 3.5 |
| Disk threads, ms, busiest node | 6 | 82 | 56 | 47 |
| Disk threads, ms, mean of all nodes | 0.4 | 9.8 | 19.5 | 20.9 |

The worst 5-second window and the whole run had a p99 of 309 and 59 ms, then 186 and 71 ms, then 72 and 36 ms. The last run also
had a newer search path and load generator.

The changes were measured together. The causes occur at different times, which lets the timeline attribute most of them.

| Cause | Evidence | Change |
|---|---|---|
| The change history doubled its table on the event loop, on all nodes at the same log entry | About 50 ms and 4,000 page faults per node at 262,144 changes. The run's two worst windows, 309 and 214 ms, began there. | A trimmed table keeps its capacity. Growth runs off the loop, as does every manifest edit of a large collection. |
| A fold left out the segments with under half of the threshold, so the history was not trimmed | It reached 262,144 changes although a fold had run at 200,000 | Segments join from an eighth |
| All three log replicas wrote a checkpoint of a nearly full tail | 70 to 82 ms of disk threads per 100 ms, which have priority over scans | A checkpoint waits until it halves the files, which is right after a flush |
| A flush started 520 calls, 160 builds and 160 copies at once | The background row above | Tasks start 20 ms apart, one per builder, and copy 20 MB/s in chunks of 256 KiB |
| The tail's ID table shrank at each flush and grew again | The remaining 578 faults, at 57,000 rows | It keeps its size, so it grows only before the first flush |
| A fold wrote all bitmaps at once | The remaining peak of the disk threads, with a window of 186 ms | One bitmap at a time per worker. The peak stayed, with all nodes on one file system. |
| A background calibration searched without a pause, at the priority of users | Four times the query threads' CPU in single samples of the [steady-state run](earlier-benchmarks.md#steady-state) | It searches a fifth of the time |

Work that has fallen behind is not paced: a tail that fills within 2 s or has twice the threshold, and a merge of over 8 inputs.

One node still had peaks in the last run. The highest, 71 ms, was far from any flush or fold, and we did not find its cause. Another, of
52 ms with 2,600 page faults, was near the commit of a fold, which describes every segment and must reach every node. That entry now omits each
segment's file reference and fingerprint; the effect on latency is not measured.

### Wrong guesses

- We blamed flushes, because the spikes had about their period. The largest stall was an ordinary write, half-way between two flushes.
- Copying the manifest did not appear among the peaks.
- No query waits for a new segment or bitmap: holders load both before the commit, and liveness is not cached.

The table's growth off the loop still delays that node's next snapshot. It now happens only until the first fold after a start.

## Small segments

Two collections of the same 2M × 128 rows in 16 shards were searched alternately on 4 nodes, at 4,000 queries/s. Only the
second received writes. Each cell is µs of query threads per query, in four runs.

| State of the second | First | Second | Ratio |
|---|---|---|---|
| Equal | 252, 265, 242, 258 | 253, 247, 248, 255 | 0.99 |
| Six segments of 500 rows per shard | 259, 264, 256, 276 | 293, 296, 295, 322 | 1.14 |
| Also 30,000 tail rows | 289, 288, 287, 264 | 365, 373, 367, 327 | 1.27 |

**This is our explanation of why 3-second trials passed at rates where 20-second trials failed.** The cost of a query is a
sawtooth of about a quarter, with the periods of flushes (15 s) and merges (90 s). On four nodes with 3M rows, the old policy let 32
segments become 112. A short trial can fall into a trough, or end before its queue is long, and a long trial always contains
a peak. The stalls above add to that. We did not repeat the rate search on an idle machine.

A simulation of one shard over 4,000 flushes gave the mean number of small segments and the rows written per flushed row:

| Policy | 500 rows per flush | 2,000 |
|---|---|---|
| Factor 4, down to 2 above 8 small segments (the old one) | 5.5 and 5.5 | 5.2 and 4.4 |
| At most 3 small segments; above that, merge the prefix with the highest factor | 2.8 and 11.3 | 2.6 and 7.3 |
| **The same, and a flush absorbs segments of up to 6 times its rows** | 2.7 and 11.1 | 2.5 and 7.5 |
| Absorbs 12 times | 2.7 and 12.1 | 2.4 and 9.3 |
| Absorbs 6 times, at most 2 | 1.9 and 21.9 | 1.8 and 11.7 |
| Absorbs 6 times, at most 4 | 3.4 and 9.0 | 3.1 and 6.4 |

At 2.5% per small segment, the chosen policy should save 7% of the scan CPU, for twice the bytes written. We expected the gain from
absorption, but it comes from the limit. Absorption stays because a merge with its own commit would otherwise follow most flushes.
