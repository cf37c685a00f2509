# Calibrating the default nprobe

## Problem

Unseen queries must reach recall@50 of 0.95 at the default `nprobe`, and every further list costs throughput. The engine
has only the stored rows. No formula in the list count fits: with the same 141 lists and 20,000 rows, `catalog` data of
dimension 128 needs 29 lists and Gaussian data of dimension 8 needs 15.

## Method

About 512 stored rows are the queries. The truth is an ordinary search with k = 200 over all lists, or over at least 512
lists and 8 times the result. Doubling and bisection find the smallest count to within 1/16. The searches are the ones
that clients use, so losses from quantization at k = 50 are part of the measurement.

Three kinds of row are removed from both results and truth, and k grows until 50 remain on average:

| Removed | Why |
|---|---|
| Rows at the query's own distance | The row and its duplicates are always in the first list. |
| Tail rows | Every `nprobe` finds them. |
| Rows written during the measurement | They displace true neighbors. By estimate, 5% growth would make every count look insufficient. |

The first interface returned only IDs, so that only the query's own ID could be removed. On 1,000 Gaussian vectors stored
20 times each, with 1,000 unseen queries:

| Removed | `nprobe` | Recall@50 |
|---|---|---|
| The own ID | 8 | 0.924 |
| Every row at the own distance | 12 | 0.963 |

## Margin

The rule is mean − 2 standard errors ≥ 0.955. On 1M `catalog` rows with 1,000 lists, 2,000 unseen queries give:

| `nprobe` | 32 | 36 | 40 | **42** | 44 | 48 | 56 | 95 |
|---|---|---|---|---|---|---|---|---|
| Recall@50 | 0.939 | 0.949 | 0.957 | **0.960** | 0.963 | 0.968 | 0.976 | 0.992 |

Calibration chose 42, about 14% more than the 37 that would just reach 0.95. The provisional default is 95.

| Collection | `nprobe` | Recall@50 of unseen queries |
|---|---|---|
| 20,000 rows, 141 lists | 29 | 0.959 |
| 20,000 rows, 2,048 lists | 152 | 0.961 |
| 200,000 rows, 447 lists, 11 trainings | 38 to 40 | 0.959 to 0.963 |
| 600,000 rows in 600 segments | 40 | 0.957 |
| 700,000 rows written at 10,000/s, last calibrated at 420,000 | 34 | 0.967 |

The second row tests the concern that training rows are easier than unseen ones, since each is a tenth of its centroid.
The expected shortfall did not appear. Gaussian noise of 0.06 on the queries changed recall by at most 0.001.

## When to repeat it

Under one model of 141 lists, the result fell from 28 to 25 to 22 as the rows grew from 20,000 to 50,000 to 112,000.
Growth therefore only wastes lists, and doubling is soon enough. Shrinking costs recall: by these figures, waiting until
the rows halve would leave about 12% too few lists, nearly the whole margin. So a fall of 25% triggers it.

## A smaller margin for large collections

The margin above costs 14% more lists, which matters most where a scan is expensive and more queries are affordable. So
the sample grows to one row in 2,500, up to 4,096 queries, and above 2M rows the rule is mean − 2 standard errors ≥
0.952. On 3M × 64 rows with 8,192 lists (1,200 queries) it chose `nprobe` 68; unseen queries under writes then had a
recall of 0.954 (567 queries) and 0.957 (200 queries). The full 4,096 queries are not measured; the estimate is 0.954.
A smaller margin would fail checks that use only 1,000 queries, whose own standard error is about 0.002.

## Drift

The rule above assumed that new rows resemble the old. `bench/measure_recall.py` adds rows from another subspace to 100,000
clustered rows. Recall@50 of queries like the new rows:

| New rows | Policy | `l2` | `cosine` | `dot` |
|---|---|---|---|---|
| 10% | Calibrate after 25% growth | 0.985 | 0.713 | 0.080 |
| 50% | The same, so calibrated again | 0.990 | 0.917, `nprobe` 11 → 21 | 0.901, `nprobe` 12 → 100 |
| 10% | Calibrate after 5%, retrain if `nprobe` rose by half | 0.974 | 0.982 | 0.983 |
| 50% | The same | 0.985 | 0.990 | 0.989 |
| 3% | The same, so nothing happens | 0.946 | 0.563 | 0.027 |

Under `dot`, such rows are assigned by L2 to short centroids, which a query ranks last. Calibration alone only buys recall
with many lists, but its rise is a free detector of drift. The trigger counts added rows, not growth, so that replacing
vectors counts too.

Below the trigger, the mean recall over all queries falls by up to the share of drifted rows: to 0.934 in the last row
under `dot`. A trigger of 1% would close that gap, but would calibrate a collection of 3M rows after every flush.
