# Selecting shards by their yield

## Problem

Once the [scan prunes](measured-pruning.md), a further list costs a worker about 20 µs, and a further request about 600 with its packets. The rule still took a fixed count of lists, the [limit](400-workers.md), and then
[exchanged some](shard-dropping.md) at an equal estimate. So every query paid for about the same number of lists, however few hits its last shards had.

## Method

`embedding`, 60M × 768 in 7,746 lists and 320 shards on 80 workers, `k` = 50. One run of 8 to 10 s per line, with the same 1,000 truth queries. *Scans* are the scans of codes per query, about one per asked worker.
Along each rule's levels they grew with the miss to the power −0.76 to −0.8, which gives the last column.

## More dropping gains little

| Rows per shard, most rows | Lists | Row codes | Recall | Scans | At a recall of 0.956 |
|---|---|---|---|---|---|
| No dropping | 87 | 314,000 | 0.9582 | 18.5 | 17.8 |
| 50,000, 1.35 times; kept | 106 | 366,000 | 0.9560 | 11.1 | 11.1 |
| 400,000, twice | 122 | 398,000 | 0.9532 | 10.2 | 10.7 |
| 1,000,000, three times | 149 | 449,000 | 0.9530 | 9.5 | 10.0 |

Dropping is worth 38% here, which the runs on 16 nodes could not show. We expected much more from a greater cost per shard, but the further lists of the remaining shards hold few hits.

## Decision

A search asks each shard whose estimated share of the hits, less a cost per row, exceeds one threshold. That maximizes the mean recall for a mean cost. These runs were later, with more segments, and without the check of late hits.

| Rule | Lists | Row codes | Recall | Scans | At a recall of 0.956 |
|---|---|---|---|---|---|
| Limit of 115 lists, and dropping | 115 | 410,000 | 0.9591 | 11.3 | 10.7 |
| Dropping with twice the rows, and twice the replaced hits | 125 | 425,000 | 0.9590 | 10.7 | 10.2 |
| Threshold 0.005, 130,000 rows per shard | 92 | 303,000 | 0.9319 | 6.3 | 8.8 |
| Threshold 0.005, 320,000 rows | 117 | 368,000 | 0.9396 | 6.7 | 8.5 |
| Threshold 0.003, 77,000 rows | 101 | 344,000 | 0.9464 | 7.7 | 8.9 |
| Threshold 0.0025, estimates times rank^−0.4 | 100 | 328,000 | 0.9433 | 7.2 | 8.8 |
| Threshold 0.0025, estimates to the power 1.25 | 82 | 271,000 | 0.9257 | 6.2 | 9.2 |

- The threshold saves about a sixth of the scans, for about a quarter more row codes. A shard costs 150,000 rows, since more gained 3% for many lists.
- **Wrong guess:** that the network's flat tail had to be corrected first. Neither correction gained anything.
- We feared that the sixth of the queries with the most lists would now bind the calibration. It missed 3.4% where all missed 3.8%.
- **Small sets of real embeddings show no gain.** Offline, with 500,000 rows in 4,096 lists and 400 shards, and `k` = 26, both rules asked equally many shards of image patches at a recall of 0.985, and the threshold
  scanned a third more lists. On text, the limit asked 59 shards for 0.956 and 155 for 0.985; by interpolation, the threshold asked 62 and 137.
- With the rule forced on from 15,000 rows, 32 of 33 recall tests passed, including those of unlike queries and absent rows. The other exceeded its upper limit of recall.

The shares are relative to the ranked lists, or a diffuse estimate would repay no shard. A further round uses the same threshold, and starts only if its lists exceed the tolerated miss.

The threshold is inversely proportional to the level's limit. With its square, each level lowered the miss by 21%, and a calibration wasted half of that on average.

The calibration stores the shard count. Without it, levels of one rule would be used by the other after a retraining or a first shuffle, and shards that are split for new workers would fall below the threshold.
Filtered searches, two models and stored calibrations keep their former rules.

On 400 workers with 300M rows, the calibration chose a list margin of 1.2, a cutoff increase of 0.06 and level 11, still with the smaller reserve below. A query scanned 141 lists on 19 to 21 workers, for a recall of 0.961.
Before, it scanned 113 on 22, for 0.967. Workers per query also rise with the load, since slow holders are avoided.

## Deletes near the queries

A tester found a recall@50 of 0.927 on 17M real rows of 12 dimensions, once the nearest 400 rows of each query were deleted. Before this work it was 0.920. We reproduced it on 4M of those rows, with the limit
and virtual shards forced on; 400 queries per cell, standard errors of 0.003 to 0.006.

| Recall@10, recall@50 | Nearest 400 deleted | Their category deleted |
|---|---|---|
| Threshold at the calibrated levels, 4 to 6 | 0.926, 0.935 | 0.952, 0.931 |
| The same without any cutoff | 0.952, 0.958 | |
| The same with a further round for a share of 2.5% | 0.932, 0.935 | 0.954, 0.938 |
| **Limit up to level 5; a further round repeats the first without the cutoff** | 0.940, 0.969 | 0.966, 0.959 |
| The same with the threshold of level 8 | 0.962, 0.969 | 0.978, 0.966 |

The estimate with the found distances barely notices such deletes. The cutoff lost the most, although the last key was only half of it, so the repetition at 1.3 times the cutoff never began. A list-limited collection now repeats
the round whenever rows may be absent near the query. Where the levels up to 5 suffice, the estimate is good and the threshold gains nothing, so those keep the limit. Levels 6 and 7 select like level 8.

**Open:** recall@10 stays at 0.94 until audits raise the level. Half of those queries show no late hits. A signal would be the last key relative to that which the calibration saw.

## The calibration's reserve

A level must keep the mean miss plus three standard errors below 0.9 of the permitted one. We took the tenth to be for skewed traffic, whose deviation is independent of the sample's, and added the two by their squares (`dd4125be`).
That allows about 0.003 more miss, or by the power above 5 to 6% fewer scans.

**It was reverted.** On 4M real rows of 12 dimensions, it chose one level less, and 1,500 queries from other images then had a recall@10 of 0.950 and a recall@50 of 0.953, against 0.956 and 0.959. Such queries are harder than stored
rows. So the reserve also covers a bias, which adds linearly.

## Filters

Filtered searches had no limit of lists, although their levels were fitted with it. On 300M rows, a filter that matched every row scanned 11,145 lists. We gave them twice the limit of the rows that their hits span, up to
the 10,000 that a calibration measures. For that filter at level 8, this computed to 271 lists, or 1,086 while it counts as unusual and is not audited.
With the limit forced on for 1M rows in 4,096 lists, 60 queries had a recall of 0.999 under that filter, and 0.994 and 0.974 under filters that exclude their nearest 200 and 2,000 rows.

On 300M rows, 24 stored rows then scanned about 1,000 lists on 155 workers. Against `nprobe` 4,000, the same three filters had a recall of 0.983, 0.980 and **0.927**.
The last is below the target, and no calibration measures such a filter, so the limit was removed. Commit `01f18238` has it.
