# Scanning a tail backlog

## Problem

If compaction stalls, every query scans a growing tail on its coordinator. With 2M × 128 rows, one query takes about 6 ms more.

## Design

Every node holds the tail, so no rows move. A request names a snapshot, a range of the log indexes that inserted the rows, and each
query's threshold from the segments. Row positions would be wrong: a node that restored a checkpoint lacks the removed rows, and
its chunks begin elsewhere. Distances are canonical, so the union of the parts is the local result, bit for bit.

The coordinator scans one part itself, and its duration sets the hedge time. It also scans the parts of failed and late workers,
which needs no further message and always makes progress.

## Measured

Eight nodes of one query thread on one 32-core machine with a load average of 35 to 45; 2M × 128 rows in segments, no concurrent
writes. Three alternating runs of 4 s each, without a wrong answer. CPU is that of the whole processes, idle work included.

| Tail rows | Offered/s | Quantity | Local | Divided |
|---|---|---|---|---|
| 270,000 (2 parts) | 20 | p50, ms | 3.3, 4.9, 3.8 | 3.7, 5.4, 3.8 |
| 2M (8 parts) | 20 | p50, ms | 8.5, 8.2, 9.0 | 4.3, 4.4, 5.2 |
| 2M | 200 | p50, ms | 11.9, 10.8, 9.0 | 8.9, 5.0, 4.5 |
| | | CPU per query, ms | 8.3, 8.4, 8.6 | 11.9, 12.8, 12.1 |
| 2M | 2,000 | p50, ms | 66, 374, 436 | 18, 187, 245 |
| | | Answered/s | 1,994, 1,456, 1,325 | 2,033, 1,843, 1,744 |

We expected the divided scan to lose at saturation, since it does the same work with more messages, and had planned a switch by load.
It won all three pairs, so there is none. A possible reason, not confirmed: a node reads mostly the same eighth of the tail, which stays in
its cache. With more workers than parts, the peers are random and that effect would be lost.

A tail is divided from 256 MiB, into parts of at least 64 MiB. All of this ran on loopback. At a round trip of 4 ms, the gain of a single
query at 2M rows would be about zero, and only batches would gain.

## The byte limit

The limit counted live rows only, and a tail was compacted at four stored rows per live one. Replacing the rows of a full tail could
therefore take four times the limit, and the compaction ran on the event loop. Removed rows are now limited to half of the limit.

With 2M rows, a node had 2.0 GB of anonymous memory. Upserts were refused at 2,794,624 rows, at a peak resident size of 2.8 to 3.0 GB,
and the flush took 12 s once compaction was enabled again.

## A failed measurement

The first attempt loaded only 500,000 rows, and queries took 130 to 200 ms of CPU either way. The benchmark's writes had deleted or
replaced every loaded row, so a search finds no live row in the segments and widens to all lists.
