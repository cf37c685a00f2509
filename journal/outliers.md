# Finding rows that the model does not describe

This describes release 0.1.0. The [probe rule](../docs/recall.md) has replaced the search of outlier rows.

## Problem

After 300 rows from another subspace were added to 100,000, queries like them had a recall@50 of 0.84 (`l2`), 0.35 (`cosine`) and
0.06 (`dot`). [Retraining](calibration.md#drift) starts only at 0.5% of the rows, which is 1.5M rows of a catalog of 300M.

We suspected both the routing and the projected codes, whose axes come from the centroids. Exact distances over the probed lists,
computed offline, gave 0.836, 0.343 and 0.029, so it is the routing alone. All centroids are about equally far from such a row,
and its list is decided by a small component that its neighbors do not share.

## Options

| Option | Outcome |
|---|---|
| Retrain sooner | Rewrites the collection for each new category. k-means gives 300 of 100,000 rows one list, and 30 rows none. Not built. |
| More lists for unusual queries | Recall 0.95 took 28, 165 and 185 of 316 lists, against a default of 11 to 14. Enough only for mild drift. |
| Keep such rows in the tail | Every query would pay, imports bypass the tail, and 0.5% of a large collection is a backlog. Not built. |
| An overflow list, or a second model | The first changes the routing rule, and the second ends shared routing. Not built. |
| **Record such rows in each segment; unusual queries probe 4 times the lists and also read all of them** | The cost is proportional to the drifted rows, and only queries like them pay it. It needs no detection by the controller. |

## The threshold

Offline recall of 500 queries like 300 added rows, with the exact comparison but without more lists. For the real data, we removed
one k-means cluster before training. *High* is the median score plus 1.5 times the distance from there to the 99th percentile.

| New rows | Metric | Before | Lists for 0.95, as a multiple | Threshold at the 99th percentile | High |
|---|---|---|---|---|---|
| Another subspace | `l2` | 0.836 | 2.0 | 0.950 | 0.933 |
| | `cosine` | 0.343 | 15 | 1.000 | 1.000 |
| | `dot` | 0.029 | 14 | 1.000 | 1.000 |
| Old rows plus an offset | `l2` | 0.885 | 2.4 | 0.951 | 0.891 |
| | `cosine` | 0.787 | 5.6 | 0.879 | 0.803 |
| | `dot` | 0.787 | 4.6 | 0.809 | 0.788 |
| Fashion-MNIST, two clusters | `cosine` | 0.893, 0.928 | 1.7, 1.4 | 0.962, 0.937 | 0.910, 0.934 |
| MiniLM, two clusters | `cosine` | 0.967, 0.882 | 0.7, 2.2 | 0.967, 0.884 | 0.967, 0.882 |

We had expected the exact comparison to suffice. It repairs the severe cases, but under mild drift many neighbors are below any
threshold, so an outlier query also gets more lists. **Drift that does not raise the score remains:** only 14% of the queries like
the second MiniLM cluster were outliers. That case still waits for retraining.

Without drift, a share `p` of the queries reads `pN` rows. With `p` = 2/√N, that is 4 rows per query on average at any size, and the
repeated search adds `4p` to the scans: 2.5% at 100,000 rows and 0.05% at 300M. On 1M `catalog` rows with the Zipf mix, 35 of 26,098
queries were outliers. The price is a higher threshold in large collections, which therefore catch less of the mild drift.

## Mistakes on the way

- Under `dot`, we first compared a query with its first list and the one that would store it. The second depends on the query's
  norm: multiplied by 1,000, 8.8% of ordinary queries were outliers. All probed lists are now compared, with an early exit.
- Outlier rows can fill the candidates of an [early search](early-search.md) whose lists have too few rows at the final snapshot.
  The coordinator keeps the lists' own candidates, so that it repeats the search in exactly the cases that would have widened.
