# List-range layout

**Problem.** A row-partitioned segment has rows of every list, so each query visits every worker. At 116 µs per message
and side, 40-way fan-out costs 9.3 ms of CPU per query before any search, and with 65,536 lists a segment's list has 7.6
rows. Each flush added one more segment that every query had to visit.

## Decisions

The rejected options were reasoned about, not built, unless they have a figure.

| Question | Chosen | Rejected |
|---|---|---|
| What the manifest stores | Only the boundaries. A shard's holders are those of its largest segment, and queries never read the map. | Holders per shard: a second record of placement, which every repair and every flush during an outage must keep in step. |
| Shuffle | Pull: one task per output segment reads its list range from every input. Segments are sorted by list, so each read is contiguous (436 KB at 300M rows), and 64 are in flight. Nothing is staged. | Push through spill files: a third copy on disks that have room for two. |
| Publication | One commit. A task is retried by itself; a new controller starts over. | A commit per shard: each input would need a bitmap per step, and no input could be freed before the last. |
| Flush | The workers each assign a share of the tail and return (ID, list), 12 bytes per row. A holder of each shard builds from its own tail. A worker syncs 8 files. | One builder: 160 syncs and about 1 s of assignment on one node. Each holder assigning the whole tail: 40 times the work. Recent segments on every coordinator: every query scans them. |
| New division | Split above twice the mean, join below a third, and rewrite only the segments that span a new boundary. Splits run before joins and a join never exceeds the maximum, so the result is a fixed point and a repeated full compaction changes nothing. | Equal cuts each time: every boundary moves, so everything is rewritten. |
| Holders | Four consecutive shards share the first holder; the second is 1, 5, 9 or 13 workers further. Copies are exactly even, and all 160 pairs differ. | Greedy placement per shard, which scatters neighboring lists: an earlier simulation gave 21 workers per query for random placement, against 11.6 for one range per worker. |

Segment files are mapped with `MADV_RANDOM` for reranking. Both generations of 300M rows exceed the page cache, and a
miss would then read 4 KiB at a time, so a dense read first calls `MADV_WILLNEED`. Its gain is not measured.

## Measured

One run on one shared 32-core machine with a load average near 35: 40 node processes with 2 threads each, 3M × 64 rows,
8,192 lists, `segment_rows` 5,000. That has the segment and shard counts of 300M rows, and 1/200 of their bytes.

| Quantity | Value |
|---|---|
| Import from 40 processes, with training and calibration | 50 s, over half of it calibration on the row layout |
| Shuffle of 600 segments into 670, in 160 shards | 6.6 s |
| Rows per worker | 148,972 to 150,902 |
| Workers per query, mean and p99 | 13.3 and 21 at `nprobe` 68; 9.8 and 16 at 32 (after the writes below) |

Then 280 s of 2,000 writes/s and 200 queries/s, without a wrong answer:

| Quantity | Value |
|---|---|
| Flush | Every 19 s, 160 segments of 190 rows |
| Merge of all shards | Every 57 to 75 s, in one or two transactions |
| Segments | 830 to 1,371, at most 2.05 times the base; always 160 sets of holders |
| Write amplification, per copy | About 2.7: 1.11M rows in observed segments and an estimated 0.1M in ones that were merged between two samples, for 0.45M flushed |
| Query p99 | 48 ms; 152 ms in the worst 5-second window. Other load on the machine was not controlled. |

Write amplification grows by about 1 for each factor of 4 in a shard's recent rows, until they fill half a segment.

With full-size inputs (5 nodes of 4 threads, 2M × 128, one run), the shuffle took 2.2 s. A row copy takes 581 bytes on
disk, so 300M rows on 40 workers need a projected 8.7 GB each, and 17.4 GB during the shuffle. A 70 s run at 300 queries/s
and 2,000 writes/s, in which one node was killed for 25 s and another was then drained (5 s), had a p99 of 33 ms, 52 ms
in its worst window, and no wrong answer. After the drain, the four workers' rows differed by 0.3%.

## Wrong guesses

- A fixed limit of 6 small segments per shard suited shards of 4 base segments. With 1 or 2, a test of continuous writes
  reached 14 segments for 3 segments' worth of rows. The limit is now twice the shard's large segments, and at least 3.
- A fold looked up each changed ID in each segment whose ID range contains it. List-range segments span all IDs, so that
  would be 200,000 binary searches per segment. It now scans the segment's IDs unless the changes are 16 times fewer.

## Import at scale

Every node copies the manifest for each import part and retains the copies for 5 s. By estimate, 9,600 parts of 16 MiB
cost each node 20 s of its event loop and up to 2 GB. The importer now grows parts up to 63 MiB, which makes 2,400 and
costs 1/16 of that time. The cost is still quadratic: 3B × 768 would need the parts outside of the manifest.

Training 65,536 lists on the 4.2M-row sample of a large 128-d collection took 64 s and about 260 core-seconds on one
worker with 4 threads, with a peak of 2.4 GB. The other workers are idle meanwhile.
