# Measuring the list margin and the cutoff

## Problem

From 32M rows on, a [guessed rule](400-workers.md) doubled the list margin, which also turned off the [cutoff](list-cutoff.md) and the narrow row margins. On 400 workers, the row codes were the largest
item of a query's CPU time. Nobody had measured the three apart, or which level of the tree lost the hits.

## One region at the density of 300M rows

2.5M `embedding` rows of 768 dimensions that share their first concept, in 144 lists of 17,000. 400 queries of the same region scan 40 lists, with 763,000 rows, in one process. The counts are exact.
A looser threshold is imitated by `k` = 150.

| Local, fine margin | Cutoff's multiple | Recall@50 | Row codes | With a looser threshold |
|---|---|---|---|---|
| 2, 2 | None | 0.9750 | 761,000 | |
| 1, 2 | None | 0.9750 | 761,000 | |
| 2, 1 | None | 0.9636 | 199,000 | |
| 1.1, 1.1 | None | 0.9706 | 292,000 | 425,000 |
| 1.2, 1.2 | None | 0.9736 | 410,000 | |
| 1, 1 | 1.2 | 0.9597 | 147,000 | |
| 1.15, 1.15 | 1.25 | 0.9698 | 227,000 | 256,000 |
| 1.3, 1.3 | 1.2 | 0.9688 | 201,000 | 215,000 |
| 2, 2 | 1.15 | 0.9691 | 220,000 | 232,000 |

- Only the fine lists lose hits. Their loss falls eightfold from a margin of 1 to 1.2, and **a margin of 2 prunes nothing.**
- A cutoff is cheaper than a margin of equal loss, and nearly independent of the threshold.
- Offline, at a loss of 0.5%, the bounds need 280,000 codes, a fitted function of all stored values and the threshold 241,000, and a multiple of the 1,000th nearest fine center's distance 189,000.
  So new fields in the segments would gain nothing over the cutoff. The last rule would need a further round, or depend on which lists share a worker.

## 60M rows on 80 workers

`embedding` in 7,746 lists and 320 shards, at level 8. One run of 10 s per line, each with the same 1,000 truth queries. All figures are per query.

| List margin | Cutoff's multiple | Recall@50 | Row codes | Refinements |
|---|---|---|---|---|
| 2 | None | 0.9600 | 888,000 | 13,100 |
| 1.2 | None | 0.9594 | 684,000 | 11,300 |
| 1 | None | 0.9466 | 440,000 | 10,100 |
| 1.2 | 1.25 | 0.9560 | 366,000 | 8,900 |
| 2 | 1.17 | 0.9558 | 363,000 | 8,200 |

Two levels less raised the miss from 4.7% to 6.8%, and saved a quarter of the workers. So each 0.1% that the scan loses costs about 2% more messages.

## Decision

From a million rows on, a calibration first compares 192 stored rows' searches with those at a margin of 2 without a cutoff. It selects the least margin that loses at most 0.06 of the permitted miss, and then the least
cutoff that raises this to at most 0.12. Both are stored with the levels, which are then fitted with them. So an imprecise choice costs time, but no recall. Searches without a cutoff, such as filtered ones, use the same margin.
The measurement needs no search of all lists, and took 2 s of 13 for 1.1M rows.

| Option | Verdict |
|---|---|
| A smaller constant, such as 1.2 | The needed margin ranged from 1 to 1.35 among the datasets and targets here. |
| Minimizing a cost from the measured codes and workers | Both depend on the choice of holders, so equal imports would get different levels. [The optimum is flat](scan-margins.md) on few workers, and near a loss of 0.5% on many. |
| Applying it to stored calibrations | Their levels were fitted with the old margins, so they keep those until the next calibration. |

Under `dot`, with an explicit `nprobe`, and for central queries, the margins still follow from the size.

The calibration's reference now uses 1.25 times the measured margin in place of 4, at which it scanned every code of the collection. That pays in part for 1,024 queries instead of 512 from 32M rows on:
the calibration took 88 s instead of 70 on 60M rows, and about 100 s instead of 76 on 300M. There, margins of 1, 1.1, 1.2 and 1.35 lost 1.6, 0.67, 0.29 and 0.03% of the hits.

## The first round of a few lists

If the estimate put 85% of the hits in at most four lists, the first round scanned only twice as many. At `k` = 50, that applied to 11.6% of the queries on 60M rows, and 93% of those needed a second round.
From 256 shards on, unfiltered searches now have it only up to `k` = 25.

We first removed it for a greater `k` at any size. That cost 1 to 8% more lists on 500,000 image patches. But on the recall suite's `categories`, it doubled the scanned rows, and a filtered case failed its limit of 42% with 48%.

## More lists

In the region, four times the lists needed 204,000 row codes instead of 292,000 for a recall of 0.9706, and 11,400 fine codes instead of 24,600, in twice as many lists. That is under 1 ms of a query on 400 workers.
An earlier study of text embeddings found no fewer workers per query with finer lists, and their training takes four times as long. So the default stays the square root of the rows.
