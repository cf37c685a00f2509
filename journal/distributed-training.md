# Distributed training

**Problem.** One worker trained on a sample of up to 2.5 GiB, whatever its memory. In a run with 400 workers of 4 GiB the kernel killed it at 3.6 GB.
For 65,536 lists of 768 dimensions that sample also had only 13 rows per list.

## Options

| Option | Outcome |
|---|---|
| A hierarchy, with one task per region | Not built. An earlier implementation, which is not in the repository, probed 48% more rows than flat k-means. |
| A hierarchy, then iterations over neighboring centroids | Not built. Rows must be shuffled and held, and a list's neighbors lie in many regions. |
| **Flat mini-batch k-means on new rows in each round** | Chosen. A worker holds centroids and means, but no sample, and any worker can replace any other. |

A round has two stages. Each worker copies all centroids from the owners of their slices, streams a sample of its sources, and keeps a mean per list.
Each owner then reads the means of its slice from all workers. The controller sends only node IDs and list ranges, and each source once.

**A failure needs no checkpoint.** Each worker's copy of any centroid is at most one round old, and k-means does not need a consistent state. The controller drops the worker,
divides the sources and lists again, and repeats the round. The fourth failure of one round restarts the training.

Each worker receives the whole model in each round, so more workers stop helping: there is one per 512 lists, from 8 to 128. A cluster runs one such training at a time.

## The schedule

A NumPy prototype with 256 lists on `embedding`. Cells are the rows, of 200,000, that a constant `nprobe` probes at recall@50 0.95, for two seeds. Seeds differ by up to 15%.

| Rounds × rows per list | Probed rows | Squared error | Largest list / mean |
|---|---|---|---|
| The in-memory trainer, 64 and 256 rows per list | 48,100 and 46,100 | 0.5125 and 0.5039 | 2.8 and 2.1 |
| **12 × 64, the last 4 averaged** | 37,300, 34,400 | 0.4996 | 1.9 |
| A running mean from round 7 on | 37,600, 34,600 | 0.4996 | 1.9 |
| Over-relaxation by 1.5; 12 rounds of 32 to 128 | 40,600, 40,100 | 0.5005 | 1.8 |
| The same by 1.8 | 39,800, 40,900 | 0.5022 | 1.8 |
| Other seeds and fewer distinct rows: 12 × 64 | 37,800, 32,600 | 0.5007 | 2.0 |
| 8 × 64 | 37,300, 32,700 | 0.5026 | 2.0 |
| 20 × 64 | 39,200, 33,300 | 0.4996 | 1.9 |
| 12 × 64 without splitting large lists | 33,400, 29,200 | 0.5026 | 3.0 |

- **Wrong guess: over-relaxation helps, as it does [in memory](kmeans.md).** With new rows in each round it amplifies their noise.
- Splits cost 12% more probed rows here. They stay, because the largest list bounds the balance of shards, and repeated seeds need them.

## Against the in-memory trainer

The C++ code with 512 lists and four shares, measured the same way, for two seeds. *Patches* are real embeddings of image patches with 768 dimensions.

| | `embedding` | Patches | Core-seconds |
|---|---|---|---|
| In memory | 29,100, 31,800 | 2,240, 2,280 | 6.3 to 6.9 |
| Mini-batches | 23,100, 22,500 | 2,310, 2,470 | 2.1 |
| In memory, from random rows instead of the tree | 21,800, 21,500 | 2,370, 2,400 | 6.9 to 8.6 |
| 1,732 lists: in memory | 15,300 | 1,160, 1,150 | 17 to 20 |
| 1,732 lists: from random rows | 14,500 | 1,200, 1,200 | 18 to 26 |

So the new path probes 25% fewer rows on `embedding`, and 6% more on Patches. The start explains both. **The in-memory trainer is unchanged,** since the gain of a random
start shrinks with the list count and real data does not confirm it.

## On real nodes

Four nodes with a budget of 1 GiB each retrained 4,096 lists on 200,000 Patches, whose sample has 614 MB. The rounds took 77 s on three shared cores, and a sampled node had at most 262 MB of anonymous memory.
**Only two workers took part, because a source is not divided** and the rows were in two segments. A slow worker delayed every round.
[A later change](bug-large-training-uses-few-workers.md) moves its share, and uses more workers.
