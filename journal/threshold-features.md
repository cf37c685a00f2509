# A tighter predicted threshold

## Problem

On [400 workers](time-on-400-workers.md), a query read 670 to 920 stored rows for 50 hits. 18% of the queries had no predicted threshold, 7% widened, and 1.2% were repeated,
so the slowest 1% always took several rounds.

## Method

A temporary build scanned each first round without a threshold, and recorded the query, its ranking, and each worker's keys and work. For every eighth query, it scanned the round
again with the keys of four global ranks as thresholds. The predictors below were then run over these records in NumPy. A threshold's *rank* is the number of returned rows below it; 52 is ideal.

| Trace | Rows of `embedding`, 768 dimensions | Workers; per query | Queries |
|---|---|---|---|
| Small | 1M in 2,048 lists, on one machine | 24; 11 | 12,942 |
| Large | 60M, on 40 machines, under writes | 80; 9 | 20,703 |

## What slack costs

Means per query of the large trace. The replays had warm caches, so their times are too low.

| Threshold's rank | Stored rows read | Refinements | Row codes | Scans, ms |
|---|---|---|---|---|
| None | 1,120 | 22,900 | 756,000 | 7.3 |
| 416 | 809 | 18,900 | 756,000 | 6.2 |
| 208 | 450 | 12,900 | 756,000 | 5.4 |
| 104 | 241 | 8,300 | 755,000 | 4.9 |
| 52 | 126 | 5,400 | 749,000 | 4.5 |

Reads are about 2.2 times the rank. **Wrong guess:** that a tight threshold would prune row codes. With the list margin of 2 that this collection had, even the true k-th key prunes 1% of them.
In the small trace, which had a cutoff, it pruned 27%.

## The further rounds

- **Missing predictions were the warm-up.** 22 coordinators each seeded 256 queries, which is 18% of that trial's 31,000. We had suspected the accuracy test and flushes. The first fit now takes 64 queries,
  and a new calibration no longer discards the model.
- **Widening was mostly the short first round** for queries whose hits seem to lie in four lists. 11% of the queries took it, and 99% of those widened in the small trace, and 93% in the large one.

## Options

The large trace in its order, from query 4,000 on:

| Predictor | Mean rank | Repeated |
|---|---|---|
| Four centroid distances, least squares, a margin for 1 in 64 | 176 | 0.9% |
| The same with a margin for 1 in 256 | 209 | 0.25% |
| Only the new features | 214 | 0.8% |
| Only the reweighted fit | 142 | 1.6% |
| Both | 120 | 1.5% |
| **Both, with a margin for 1 in 256** | **139** | **0.4%** |
| That without the offsets per list | 137 | 0.3% |
| That with a term that is linear in the query vector, learned by gradient steps | 128 | 0.4% |

- **Features.** The radii and row counts of the nearest 32 lists, and the mean distance of all centroids, halved the error in the small trace, from 4.1% to 2.2%, and lowered it from 4.9% to 3.4% in the large one.
  The hit network's inputs or hidden units, soft minima of the lists' distances, and all products of two features each lowered the large trace's rank by at most 4%.
- **The fit.** In the large trace, over 1% of the queries have 50 near duplicates, and a k-th key of a twentieth of the usual one. They made up nearly all of the squared error, so more features only added noise.
  The small trace has too few such groups to show that. Samples far below the model now get a small weight.
- **The margin.** A repetition scans without a threshold, so 1 in 256 costs about as many reads as 1 in 64, and leaves the slowest 1% to single rounds.
- **Offsets** stay, because they help under [skewed traffic](threshold-prediction.md#the-model). The query vector's term would save 24 reads per query, and was not built.
- **A limit on each worker's hits,** by the rank of its nearest list, lowered the rows under the threshold from 139 to 130, and 0.6% of the queries would have had to ask a worker again.
  Distant workers return only 2 to 7 rows anyway. Not built.
- **A seed round** on the worker of the nearest list yields the rank 111, and about the same together with a prediction for 1 in 256. That saves 60 reads, or about 0.1 ms, for a round trip of 5 to 7 ms.

## Measurements

Stored rows read, and repetitions, per query. The first two lines are three alternating runs of 20 s at 200 queries/s on one loaded machine, with the small trace's collection.
They include hedges and the warm-up. The others are single runs.

| Data | Reads before | After | Repeated before | After |
|---|---|---|---|---|
| `embedding`, uniform | 241, 243, 258 | 212, 187, 200 | 1.6, 1.3, 1.5% | 0.7, 0.5, 0.4% |
| `embedding`, Zipf | 235, 226, 230 | 184, 190, 180 | 0.9, 0.9, 0.9% | 0.2, 0.3, 0.4% |
| 500,000 real embeddings of image patches on 16 workers, the same 2,500 queries | 303 | 247 | 1.2% | 1.2% |
| 500,000 real text embeddings, likewise; nothing was tuned on them | 236 | 229 | 1.4% | 0.8% |
| 60M rows on 40 machines at 1,200 queries/s; the builds also differed in other changes | 493 | 352 | 0.9% | 0.4% |

On 400 workers with 300M rows, in one trial of 20 s at 15,000 queries/s with all other changes of this release so far, a query read about 430 rows. 0.4% were repeated, 0.1% widened,
and none took a seed round. Those figures are from the coordinators whose counters were collected, which served 56% of the queries.

We did not find out why the patches' repetitions stayed at 1.2%. Their first rounds may hold fewer than `k` rows, or the margin may be at its limit.

The earlier first fit has a price: the first 500 text queries read 264 rows instead of 192, since a young model is looser than a seed round.

A perfect prediction would save about 190 more reads and 4,500 refinements per query in the large trace, or 0.6 ms of its warm scans. That is what remains.

## Tests

The simulations ask for one repetition in 16, since they have too few queries to meet one in 256 reliably.
`ThresholdPredictorTest` was ported to the new features. Its check of the repetition rate runs four times the queries, so it keeps its expected count and tolerance.
`IgnoresDistancesOfZero` expects the wider margin, 1.025 instead of 1.02, within the same tolerance.
