# Deciding per query which lists to scan

## Problem

Release 0.1.0 calibrated one `nprobe` on stored rows, and had separate rules for filters and outliers. It reached a recall of 0.95 in
[128 of the recall suite's 245 cases](recall-suite-0.1.0.md): 0.32 on re-listed items, 0.09 for queries of a deleted category,
0.55 at `k` = 10,000, and 0.74 for means of 20 items. Each kind of search needs another number of lists, and the engine could not see which.

The replacement had to reach the target for each of these kinds on its own, not on average over them, and must not slow `catalog`.
[docs/recall.md](../docs/recall.md) describes the result. It supersedes [calibration](calibration.md), [outliers](outliers.md) and the
probing part of [filters](filters.md).

In the tables, *cost* is the scanned rows divided by those of the best constant `nprobe` of equal recall, which is chosen per case with
knowledge of the truth. Offline figures use exact distances and 64 to 300 queries per case.

## Options

### A formula

A neighbor lies in another list if it crosses the bisector of two centroids. That suggests a softmax over the centroid distances, with a
temperature `c` times the k-th distance times the centroid spacing. We expected one `c` to serve a whole collection. These values of
100 `c` reached 0.95, given the true k-th distance:

| Dataset | Top 50 | `k` = 10,000 | Half of the categories | Mean of 20 | Cost at top 50 |
|---|---|---|---|---|---|
| `catalog`, 1M | 7.2 | 9.1 | 7.6 | 5.1 | 1.12 |
| `embedding`, 100,000 | 5.6 | 9.5 | 6.9 | 3.6 | 1.68 |
| Fashion-MNIST | 7.6 | 20.7 | 24.8 | 7.5 | 1.01 |
| Separated clusters | 2.5 | 86.3 | 97.1 | 1.9 | 0.91 |

`c` varies up to 50 times within one collection, and the formula scans more than a constant. A Gaussian in the distance to each bisector
varied less, about 2 to 8 times, and cost 1.17 and 1.35 on the first two datasets. Rejected.

### A network that predicts a count

It predicted the missed share after `p` lists from the centroid distances and the keys found. It missed about 5% in most cases of 28
collections, at a cost of 1.04 to 1.10 on `catalog`, with a second round for a quarter of the queries. We had expected the ranks of the hits'
lists to be the decisive feature. With them and two other features the cost was 0.96 to 0.99, but more queries took a second round, and workers would have
had to return each hit's list. Rejected: it gains no speed.

### A network that scores each list

With each list's row count and radius, the cost fell to 0.87 on `catalog` and 0.83 on Fashion-MNIST. The distance between centroids
as a further feature gained nothing. Scores also suit [finer lists and skipped shards](list-hierarchy.md). Chosen.

### One network, or one per collection

A network per collection would need examples of filters, large `k` and unusual queries at every calibration, including those of small
collections. We did not build it. One network is fitted on 1.7 million decisions from 1,300 random collections, and each collection
fits one margin. No benchmark dataset or real embedding is among them, although we chose features and constants by their results on
the recall suite. Top-50 costs at a miss of 3.8%, offline, on collections that also contain new categories:

| | `l2` | `cosine` | `dot` |
|---|---|---|---|
| `catalog`, 200,000 | 0.91 | 0.90 | 0.92 |
| `embedding` | 1.09 | 0.85 | 0.94 |
| Text | 1.13 | 1.04 | 0.93 |
| Images | 0.87 | 0.91 | 0.87 |

That is far from the 1.2 to 3.2 times fewer rows of a network fitted to one dataset. Part of the gain pays for giving every query the same
expected recall; a rule that abandons hard queries is cheaper, but fails the kinds of search that consist of them.

### A margin for unusual searches

| Attempt | Result |
|---|---|
| Weight the far hits of unusual searches in the loss | The margin leaked to ordinary queries, which missed 1.5% instead of 4%. Calibration would have removed it for all. |
| A classifier output; filters and other `k` count as unusual | Ordinary queries were right, but filters missed only 0.3%, so they scanned far too much. |
| **The classifier judges only the query and its hits; filters and `k` add fixed margins** | Filters miss 0.1 to 4%, and other `k` 0 to 5%. |

## Mistakes on the way

- **The fitting and the engine disagreed about the radius.** The engine's is smaller by √2 under `cosine`, and omits one direction
  under `dot`. Every cosine query then looked unusual, and `catalog` scanned 18% of its rows instead of 10%. Both now call `SubtractCenter`.
- **Holding out near duplicates by the absolute difference of distances** held out ordinary rows under `dot`, where longer rows beat the
  query's own. Margins rose up to 5. A jump now counts only beyond the rows that beat it.
- **A dot query's norm was a feature,** although the hits do not depend on it. Removing it also removed the clearest sign of an
  averaged query, whose recall on text fell to 0.92. The distances to 16 fixed centroids did not restore it; a higher least margin under `dot` did.
- **The truth had the trial's `k`,** so it shared the loss of quantization, and unseen queries got 0.950 to 0.956. It now has `k` = 200.
- **The network is overconfident about few lists.** A tenth of the rows, in a region with about a dozen lists, got 0.90. Neither a
  floor of 5 lists nor a higher margin was enough (0.96). Distrusting the estimate both when selecting and when finishing gave 0.97 to 0.98.
- **The margin's floor of −1 held `catalog` at a recall of 0.967** with 10M rows, which cost 18% more CPU than 0.1.0.

## Speed on `catalog`

10M rows on four nodes and 16 cores, at 18,000 uniform queries/s, in three alternating runs on an idle machine:

| | Rows scanned | CPU per query, µs | p50, ms | p99, ms | Recall |
|---|---|---|---|---|---|
| 0.1.0 | 194,000–206,000 | 463–500 | 20–23 | 35–39 | 0.957–0.962 |
| The rule, with a floor of −1 | 202,000–206,000 | 528–553 | 31–32 | 53–68 | 0.966–0.968 |
| The rule | 174,000–179,000 | 496–508 | 27 | 43–48 | 0.957–0.960 |

The runs of the middle row alternated with others of 0.1.0, which took 442 to 512 µs. The rule saves 12% of the rows and spends that again:
about 30 µs on ranking 2.25 times the lists and on two estimates, and the rest on the fan-outs of the 3% of the queries that
take a second round, and on the safer bounds for [near duplicates](near-duplicates.md). A batch of 115 queries nearly always has such a query, and
both estimates run on the event loop. At the latency limit, this [costs 18% of the sustained rate](earlier-benchmarks.md#results). Next steps: make the first decision while the batch waits, and let second rounds join the next batch.

## Speed on forty machines

At 300M rows and 65,536 lists the rule is **a regression**: 60,000 queries/s passed and 80,000 failed, where 0.1.0 passed 80,000 with Zipf
and 100,000 with the uniform mix on the same machines ([the runs](earlier-benchmarks.md#searches-under-writes)). The 2% more CPU at a fixed rate on 10M rows
did not predict this.

| At 100,000 queries/s | Lists probed | Rows scanned | Recall |
|---|---|---|---|
| 0.1.0, Zipf | 72 | 360,000 | 0.961 |
| The rule, Zipf | 82 | 387,000 | 0.952–0.955 |
| The rule, uniform | 98 | 447,000 | 0.954–0.956 |

Two causes are likely, and neither is confirmed:

- **The rule scans more rows for less recall.** The network was fitted on at most 13,000 lists. Refit it with up to 65,536.
- **Batches take 2.3 to 2.9 main rounds and 2.1 to 3.2 routing passes,** although only 0.2 to 0.35% of the queries widen. A query whose
  ranking must be deepened leaves its batch and gets a fan-out of its own. Deepen the ranking before the batch is sent.

## What remains

- **A deleted region that is not well separated** misses 5 to 9% offline: its queries resemble ordinary ones, and neither a lower tolerance
  (8.5% instead of 8.9%) nor a sharper classifier (7.7%) helps much. The hits' distances say too little. Only the
  [measured recall](../docs/recall.md#audits) corrects it. Workers could report the dead rows that they pass.
- **Unusual queries scan 1.5 to 4 times what they need,** often half of a small collection. No test has run them on hundreds of millions of rows.
- **Near duplicates make calibration pessimistic,** probably because a held-out item still attracts its centroid. Unseen items get 0.98 to 0.99.
