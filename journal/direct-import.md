# Import straight into the serving layout

## Problem

An import cut its parts into segments by row range, and a shuffle then rewrote every row into shards. In the run of `246996a` on 400 workers
(300M × 768), the import took 23 minutes and the shuffle 12 more. The first attempt failed because a killed worker had the only copy of some parts.
The last 5% of the segments took 10 minutes, mostly on one slow machine.

## Design

1. The coordinator stores a part on one worker, and a second one, in another zone if possible, copies the file. The log has each part's holders, its
   lowest and highest ID, and whether its IDs are distinct. The parts that arrive during a proposal share the next entry.
2. `PartitionRows` runs on a holder. It assigns up to 256 MiB of rows to lists, and writes them in list order as a *run*. The response has the rows per list.
3. The controller divides the lists into shards by the exact sums, unless the collection has shards already.
4. A holder of each shard builds each segment. It reads its list range from all runs of a worker in one request, after one that counts the rows.
5. One entry publishes the segments and the shard map. Workers then remove parts and runs, without waiting for the calibration.

Parts and runs have float16 components when that is lossless.

## Options

These figures are counted for 300M × 768 on 400 workers, with 15,000 parts, 3,500 runs and 3,200 segments. They are not measured.

| Option | Messages with rows | Why not |
|---|---|---|
| Send each part's rows to their shards | 6M, of 50 rows | Grows with parts × workers. The receiver needs state that survives repeats. |
| Read each run separately | 11M, of 27 rows | The same growth |
| **Read all runs of a worker at once** | 1.3M, of 230 rows | Chosen. It grows with segments × workers. |
| Keep only an index of the parts, and copy no row | 1.3M | Saves a fifth of the peak disk, but costs one random read per row, 55 to 110 µs on the test cluster. |
| Import in waves, and delete each wave's parts | The same per wave | Each wave leaves a piece in every shard, so all rows would be written again. |
| Two copies of each run | Twice the bytes | A lost run is recomputed from its parts. Only that worker's share is repeated. |

A part is needed until the segments with its rows have two copies, and those segments are nearly all of them. So the peak is five times the rows' bytes:
two copies of the parts, one of the runs, and two of the segments.

A run's lists are only in its worker's memory, 4 bytes per row. Its files are not synced, so a restart loses the run anyway.

## Repeated IDs

Two rows with one ID may go to different shards, so no builder can see the repeat. If the parts' ID ranges are disjoint and no part has a repeat, nothing is read.
Otherwise each run keeps 16 bytes per row, ordered by a hash of the ID. Each join task reads one hash range of 2M IDs from all workers, and tells
them which rows lose. The segments never contain those rows. After the loss of a run the join is repeated, and finds the same losers.

For the stored rows, each worker first checks its own segments against the import's ID ranges. Only the holders of a segment with such a row read the imported
IDs. An import that replaces rows everywhere still makes every worker read all of them.

## Slow workers

- An idle worker takes partition tasks from the longest queue, and build tasks of the shards that it holds.
- A call that takes over 25 s and four times the mean of the finished tasks is abandoned. Its worker gets no task or copy for the rest of the step.
  At most a tenth of the workers, plus one, count as slow, since more have a common cause.
- A second, concurrent attempt would save the abandoned work. It was not built: both attempts would reserve holders and install copies.

`DirectImportTest.MovesTheTasksOfASlowWorker` has a worker that finishes no task, and requires the import to end within one task timeout.
A worker whose disk or link is slow still delays the reads of its runs.

## When the import keeps row ranges

With `auto_compaction: false`, the layout changes only on request, so an import uses shards only if they exist. Row ranges also remain for centroids other than the
current ones, and for a collection without shards that has at least half as many rows as the import.

## Measurements

Real image embeddings (500,000 × 768 float16, `segment_rows` 15,000), four nodes with two copies, on three cores of a loaded machine. CPU seconds of the nodes,
from `/proc`, attributed by the job's progress. One run of each with the same binary; an earlier direct import took 84 in all. Wall times mean nothing under that load.

| | Upload | Training | Partitioning | Building | Calibration | All | Peak disk |
|---|---|---|---|---|---|---|---|
| Direct | 8.9 | 14.8 | 7.2 | 27.9 | 27.5 | 87 (173 µs per row) | 3,857 MiB |
| Row ranges, then a full compaction in steps | 8.4 | 13.1 | | 20.9 + 39.6 | 25.8 + 22.0 | 131 | 3,110 MiB |

Upload, partitioning and building are the costs that grow with the rows: 88 µs per row. The target of 85 µs includes the training, so it is missed at this size.
A full compaction after the direct import rewrote nothing.

These runs had a bug that clang-tidy found: a row count was taken after its vector had been moved, so that each part became a run of its own.
