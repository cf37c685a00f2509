# Calibrating the default nprobe

This describes release 0.1.0. The [probe rule](../docs/recall.md) has replaced its constant `nprobe` and its drift check.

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

## The first margin

The rule was mean − 2 standard errors ≥ 0.955. On 1M `catalog` rows with 1,000 lists, 2,000 unseen queries give:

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

## Why 300M rows got 0.9503

The rule above should give 0.954, but the cluster measured 0.9503, and one run on 10M rows 0.9493. Both bias and sampling
error were at work.

**The bias came from the shuffle.** An import calibrates on row-range segments, whose lists are too short for
[sub-lists](sub-lists.md). The shuffle then joins each list, its sub-lists begin to prune, and nothing calibrated again. With
2M rows in 100 segments and 512 lists, on a local cluster, 10,000 unseen queries gave:

| `nprobe` | Row ranges | List ranges |
|---|---|---|
| 24 | 0.9550 | 0.9500 |
| 26 | 0.9612 | 0.9556 |

Rewriting a quarter of the rows now triggers a calibration, whatever the codec; here it moved the default from 24 to 26.
The calibration before the first shuffle uses only 512 queries, since it is about to be replaced.

**The suspected biases were small.** We computed the true neighbors and their lists' ranks offline, so without the scan's
losses, for 20,000 queries of each kind (6,000 at 300M). Recall at the smallest count that gives unseen queries 0.95:

| Rows, lists | `nprobe` | Unseen | Stored | The 1,000 truth queries | Zipf mix | Deviation of one query |
|---|---|---|---|---|---|---|
| 25,000, 158 | 27 | 0.9536 | 0.9543 | 0.9549 | 0.9628 | 0.045 |
| 200,000, 447 | 33 | 0.9510 | 0.9520 | 0.9546 | 0.9603 | 0.054 |
| 1M, 1,000 | 35 | 0.9517 | 0.9523 | 0.9552 | 0.9633 | 0.060 |
| 10M, 2,048 | 29 | 0.9509 | 0.9515 | 0.9535 | 0.9586 | 0.069 |
| 300M, 65,536 | 55 | 0.9506 | 0.9523 | 0.9532 | 0.9474 | 0.082 |

Stored rows are easier by under 0.001, about one standard error of the difference, even when all of them trained the
model. So the 0.003 reserved for training rows was a wrong guess. A truth of 1,024 of 65,536 lists misses 0.0002. The
Zipf mix gives as much weight to a few anchors as 89 equal ones would, so its recall differs from the mean by about a
ninth of one query's deviation, in either direction. No calibration on stored rows can see that.

**The rest is the error of the check.** We repeated each rule 400 times on resampled stored rows, for 10M rows:

| Rule | Queries | Mean `nprobe` | Recall | Calibrations below 0.95 | A check fails with 200; 1,000; 5,000 queries |
|---|---|---|---|---|---|
| Mean − 2 errors ≥ 0.955 | 512 | 34.3 | 0.9614 | 0 | 1.6%; 0.1%; 0.1% |
| Mean − 2 errors ≥ 0.952 | 4,096 | 30.7 | 0.9547 | 0 | 17%; 2.7%; 0.1% |
| **Mean − 3 errors ≥ 0.951** | 512 | 33.1 | 0.9594 | 1 | 3.8%; 0.5%; 0.3% |
| | **4,096** | 30.6 | 0.9546 | 0 | 17%; 3.5%; 0.3% |
| | 16,384 | 30.0 | 0.9532 | 0 | 24%; 7.7%; 0.6% |

The 0.9493 came from 200 queries, which miss 0.95 in one run of six although the recall is 0.9546. Making that one in 60
would cost 12% more lists, so such a check needs more queries instead. The new rule states each term once: the target,
0.001 of bias, and three standard errors. 16,384 queries would save 2% of the lists, and 4% at 300M rows, but the Zipf mix
would then fall below 0.95 there.

**Small collections** had a margin of four standard errors above 0.955, below 50,000 rows, because about one check in a
hundred had failed. In the simulation on 25,000 rows, no calibration of any rule was below 0.95: those were errors of the
check too. But users do check with a few hundred queries, and 1.5 more lists of 158 rows cost next to nothing, while
failures of a 200-query check fall from 2.5% to under 0.05%. The rule stays, as an addition of 0.006 below 250,000 rows.

**Below 50,000 rows** the addition is 0.011. On 12,000 rows in 100 lists, recall moves in steps of 0.009 per list, and queries
like five sixths of the rows were one step from missing 0.95. Recall above 0.95 over repeated trainings, as mean, standard
deviation and minimum:

| Rows and queries | Addition 0.006, 39 to 59 runs | 0.011, 40 runs |
|---|---|---|
| Those 12,000 rows, 1,000 queries | 0.0097, 0.0042, 0.0045 | 0.0150, 0.0018, 0.0068 |
| 10,000 Gaussian rows under `dot`, 200 queries | 0.0122, 0.0030, 0.0061 | 0.0164, 0.0020, 0.0122 |
| 20,000 rows with duplicates under `cosine`, 1,000 queries | 0.0246, 0.0062, 0.0047 | 0.0260, 0.0051, 0.0152 |

A count is now judged after every 256 queries, as soon as the remaining ones are unlikely to change the outcome. Only the
last steps of the bisection use the whole sample, which pays for a resolution of 1/32.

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

Below the trigger, the mean recall over all queries fell by up to the share of drifted rows: to 0.934 in the last row
under `dot`. A trigger of 1% would close most of that gap, but by estimate would cost a tenth of the CPU time at 10M rows.

### Checking only the new rows

A sample of all rows needs thousands of queries to notice 1% of drift. A sample of the segments published since the
calibration needs 128, and no commit, so it can run after every 0.25%. Recall of queries like the new rows, and in
parentheses of the mixture, as the drift accumulates:

| New rows | `l2` | `cosine` | `dot` |
|---|---|---|---|
| 0.3% | 0.812 (0.965) | 0.337 (0.970) | 0.039 (0.971) |
| 1% | 0.900 (0.969) | 0.968 (0.963), retrained | 0.956 (0.965), retrained |
| 3% | 0.947 (0.969) | 0.979 (0.963) | 0.971 (0.965) |
| 50% | 0.977 (0.963) | 0.988 (0.968) | 0.985 (0.968) |

Raising `nprobe` until the new rows alone reach 0.95 was rejected: a few rows of noise could then multiply the cost of every
query. Retraining at the first failed check would rewrite the collection 400 times per doubling if new rows are simply harder
than the old. Hence the recall deficit, by which mild drift must reach more rows.

Early retraining has a price. The new region gets few lists, they keep their recall as they grow, and nothing retrains again:
at 50%, a query scans 10% of the rows, against 5% when the first retraining came at 10%. `l2` always behaved so. A trigger on
list sizes is missing. [Outliers](outliers.md) now cover the rows below the trigger.

## Routing under `dot`

`dot` had scanned 15.2% of the MiniLM rows against 10.3% under `cosine`, although the vectors have unit length. So we suspected
the ranking of lists by short centroids. Share of the rows that recall 0.955 needs, offline, with 1,000 queries:

| Lists | MiniLM | Fashion-MNIST | `catalog` | Clustered | Offset | Varying norms |
|---|---|---|---|---|---|---|
| **Euclidean k-means** | 10.2% | 7.6% | 12.0% | 3.6% | 6.1% | 1.4% |
| Centroids rescaled to their rows' mean norm | 9.7% | 6.5% | 11.2% | 3.7% | 6.1% | 1.1% |
| Score plus 0.3 × the query's norm × the list's radius | 9.7% | 7.0% | 11.8% | 3.6% | 5.8% | 1.3% |
| Spherical k-means | 10.0% | 37.7% | 23.3% | 6.4% | 97.7% | 15.5% |

The suspicion was wrong: on MiniLM, spherical lists are no better, and a later run gave 13.0% against 12.5%. Rescaling gains
between nothing and a fifth, in one run, and was not adopted.
