# Retraining, resharding and full compaction in steps

## Problem

Each of these locked all segments and committed once. A retraining on 39 machines with `246996a` needed 2.06 times the disk. A failover lost all work, repair
could not touch a locked segment, and the open transaction kept the change history from being trimmed, so that the job failed after 12 million changes.

## Design

`StepRunner` repeats: select whole segments, lock them, build their replacements, and commit both in one entry. No command is new.

| Rewrite | First steps | Later steps |
|---|---|---|
| Retraining | Segments of other models, through [runs](direct-import.md) into the new shards | Join each shard's pieces |
| Shuffle | Segments that span a boundary, read by list range | The same |
| Full compaction | As a shuffle | Shards with deleted rows or too many segments; then the segments outside of shards |
| Format upgrade | Segments of an earlier format | |

- **Size.** A step has a tenth of the stored bytes, and at least 256 MiB. A smaller collection is rewritten in one step, without a second pass. A worker has one
  group in a step, or its share of the bytes. The fullest workers go first.
- **Disk.** The outputs add 10% and the runs 5%. The next step waits 7 s for the removal of the replaced files, unless all of them and its own sources stay under 1 GiB.
- **Resuming.** The first step of a retraining makes the model current. That model's file names the job as its owner, so a new controller needs no other record.
  A full compaction skips the shards whose files are all younger than the job and do not overlap.
- **Repair.** No step starts while repair has work and is making progress.
- **Writes.** The k-means runs without a transaction. Its segments are only reserved against merges, so folds go on. A step that nearly fills the change history is
  aborted, and repeated with a quarter of the bytes. If a step of one group is aborted too, the next ones are not, and writers get 429 once the history is full.
- **New shards** come from a sample of 2,500 rows each. The rows of the first step are no sample: they are those of some old shards.
- **Recall.** A calibration followed a step once it was stale and a minute had passed, [which lowered the recall](bug-retraining-keeps-two-model-levels.md).

## Options

| Option | Why not |
|---|---|
| A step builds whole destination shards | It needs rows of every source, so no source can be removed before the end, or each needs a bitmap per step. |
| Merge each step's rows into the shard's earlier pieces | Writes each row 5.5 times in ten steps, against twice. |
| Leave the pieces to the background merges | They take 256 MiB per transaction, and leave pieces of over half a segment overlapping. |
| Build without a lock, and mark the changed rows at the commit | Needs a join by ID between sources and outputs, in the code that decides whether deleted rows return. |
| Never abort a step | Writers would wait for a tenth of the collection. |

The price is that a rewrite in several steps writes each row twice, and that a cancelled retraining leaves two models until the next one.

## Wrong guesses

At first every stale calibration was renewed between the steps. In the retraining below, the four calibrations took 101 of 164 CPU seconds, and the levels hardly moved.

The transaction in which a full compaction counts its deleted rows seemed too short to matter. With slow workers and a small history it was aborted in every attempt,
and the job failed (`FinishesWhileWritesFillTheHistoryDuringEveryStep`). It cannot be divided, so it is now exempt from the abort.

## Measurements

In the simulation (4 nodes, 16 shards, no minimum step), segment and run files peaked at 1.16 times the bytes that the manifest named during a retraining,
1.15 during a shuffle and 1.11 during a full compaction. `RewriteSimulationTest` injects five crashes, wipes, pauses or partitions into each job, and compares all rows.

The cluster simulations, with their concurrent clients, were run once with the same small steps. The 210 seeds of `KeepsPromisesUnderRandomFaults` passed. One seed of
its variants failed: a compaction took 81 s against a limit of 60, probably from the waits of 7 s between steps. It passes with the default step size, which those tests keep.

One run on real image embeddings (500,000 × 768 float16, `segment_rows` 15,000, four nodes on three cores of a loaded machine), before the interval between
calibrations existed:

| Job | Steps | CPU seconds, without calibration | Peak disk, from 1,659 MiB |
|---|---|---|---|
| Retraining | 4 + 4 | 63, of which k-means 13, partitioning 6, building 43 | 2,827 MiB |
| Full compaction of row ranges | 4 + 4 | 40 | 2,715 MiB |

This collection has 830 MiB per copy, so a step is a quarter of it and none waits for the removal of files. The bound of 20% applies from 8 GiB on, and was
measured only in the simulation. Exact results were equal before and after the retraining.
