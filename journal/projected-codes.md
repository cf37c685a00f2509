# Projected codes and one preparation per query

**Problem.** With [1-bit codes of every dimension](codec.md) and a query preparation per list, a batched query on
1M × 768 took 276 µs, against about 170 for Faiss's PCA and 4-bit PQ. The sign kernel took 22% of it, preparing the query
20% and reranking 18%. Tuning could not give the missing factor of three.

Times are CPU µs per query on one core of a Zen 5 virtual machine whose other cores were saturated (load 25 to 120), so
only interleaved runs are comparable. *Loss* is the share of the true hits of the probed lists that a stage discards.

## How much 32 principal components know

| Share of the squared norm in the first | 16 | 32 | 64 | 128 components |
|---|---|---|---|---|
| 128-d `catalog`: residuals | 0.52 | 0.72 | 0.87 | 1 |
| Differences of queries from their neighbors | 0.44 | 0.64 | 0.82 | 1 |
| 768-d `catalog`: residuals | 0.49 | 0.66 | 0.76 | 0.84 |
| Differences of queries from their neighbors | 0.43 | 0.61 | 0.70 | 0.80 |

These are the axes of the *centroids*. Those of the residuals hold only 0.02 more, so the model file did not change.
A third of a distance lies outside 32 axes, but it is nearly proportional to the rest. In NumPy, with the true threshold,
these shares of the probed rows pass at a loss of 0.3%. `a` and `b` are the norms of the query's and the row's residuals
outside the axes.

| Score | 128-d, 32 axes | 768-d, 32 axes | 768-d, 64 axes |
|---|---|---|---|
| Exact projected distance | 0.15% | 0.25% | 0.15% |
| **Its estimate from 2 bits per axis** | 0.37% | 0.74% | 0.42% |
| Plus a² / 2 | 0.42% | 0.71% | 0.38% |
| Plus (a² + b²) / 2 | 1.46% | 1.18% | 0.54% |
| Plus a² + b² / 2 | 3.45% | 1.62% | 0.66% |

**Wrong guess: the discarded norms belong in the estimate.** They are noise, because a neighbor shares most of its
discarded part with the query. The bound is therefore the estimate times a gain, which each list
[calibrates](blocks.md#calibration): about 1.45 at 128 dimensions and 1.6 at 768. A row code has 12 bytes at any dimension.

## One set of tables

Each offset makes the estimate exact when the query equals the row. The error is then proportional to the distance between
the two, wherever the origin is, so the query is rotated and rounded once. Only its rounding grows with its distance from
the origin. A list that is more than 4 radii from the origin therefore keeps its own, at a preparation per query as before.
A preparation takes 0.9 µs at 128 dimensions with cold caches, and 4 µs at 768.

The refinement code is RaBitQ of the remainder in all dimensions. Reranked rows fell from about 190 to 152 at 128 dimensions.

## Data of high rank

A segment is projected only if the axes hold half of most of its residuals. Otherwise it has 1-bit codes of all dimensions
in the same pipeline. Forcing a projection, with the true threshold and an early, less cautious gain:

| Refined rows; loss | All dimensions | 32 axes | 64 axes | 128 axes |
|---|---|---|---|---|
| Fashion-MNIST, 256 lists, 10 probes | 100; 0.02% | 594; 0.5% | 243; 2.0% | 157; 1.9% |
| MiniLM, 256 lists, 32 probes | 226; 0.02% | | | 479; 1.1% |

More axes would not fit 48 bytes at 128 dimensions, so 32 is the only choice. `dot` has no projection.

## What failed

- **A gain limited by three times the query's own outer distance.** It passed all unit tests. Queries ten times as far from
  the mean then had recall 0.57 on `catalog`, because their keys were inflated. The limit is now 0.8 a² over the squared
  projected distance of a row that is half a radius closer than the centroid. It costs no time.
- **Two codes in the same basis have correlated errors.** In a block of near duplicates, a row code describes the error of
  the centroid code, and its own error then correlates with the block's mean. One test kept 0.962, and neither wider
  bounds nor wider blocks helped. A 16-point Hadamard transform before the centroid code fixed it.
- **The same holds for a second bit** that is the sign of the first one's remainder: by calculation it overestimates by 6%.
  Its threshold is now the magnitude-weighted median, which makes it orthogonal to the residual.
- **The least table step** broke the rounding model at magnitudes of 1e-18, where stored vectors got positive keys.

## Real and awkward data

Recall at k = 50 relative to an exact scan of the same lists, and in parentheses the speed relative to the former codec,
from single runs of 300 queries on 256 lists. `catalog` has 200,000 rows here.

| Data | `catalog` `l2` | `cosine` | `dot` | MiniLM `l2` | `cosine` | `dot` | Fashion-MNIST `l2` |
|---|---|---|---|---|---|---|---|
| Unchanged | 0.9964 (1.8) | 0.9956 (1.8) | 0.9991 (1.3) | 0.9997 (1.8) | 0.9995 (1.8) | 0.9996 (1.5) | 0.9997 (2.1) |
| Offset by 1,000 deviations | 0.9961 (1.8) | 0.9953 (1.8) | 1.0000 (0.8) | 0.9997 (1.8) | 0.9995 (1.8) | 1.0000 (0.9) | 0.9997 (2.1) |
| Mostly duplicates | 0.9998 (1.3) | 0.9999 (1.1) | 0.9999 (1.1) | 0.9999 (1.5) | 1.0000 (1.5) | 0.9999 (1.5) | 1.0000 (1.6) |
| Log-normal norms | 0.9963 (1.6) | 0.9956 (1.8) | 0.9997 (1.5) | 0.9997 (1.1) | 0.9995 (1.7) | 0.9998 (1.1) | 0.9999 (1.6) |
| Queries and half the rows shifted | 0.9951 (0.9) | 0.9974 (0.6) | 1.0000 (0.4) | 0.9989 (1.3) | 0.9979 (1.1) | 1.0000 (0.5) | 0.9962 (2.2) |
| Queries 10 times as far from the mean | 0.9995 (2.0) | 0.9987 (1.4) | 0.9995 (1.6) | 0.9997 (1.6) | 0.9995 (1.7) | 0.9996 (1.6) | 0.9999 (2.0) |
| Queries with noise of 10 deviations | 0.9991 (0.6) | 0.9996 (0.8) | 0.9980 (1.0) | 0.9989 (1.4) | 0.9998 (1.0) | 0.9980 (1.1) | 0.9989 (1.6) |
| Queries that nearly equal a row | 0.9960 (1.9) | 0.9966 (1.9) | 0.9998 (1.4) | 0.9997 (1.7) | 0.9998 (2.5) | 0.9995 (1.5) | 0.9999 (1.9) |

At k = 1 and 10 the lowest recall was 0.987, on shifted Fashion-MNIST. Projected codes lose most on queries whose
differences lie unusually close to the axes: 0.989 at 1.5 times the distance from the mean, and 0.986 with no component
outside the axes. Shifted data under `dot` and `cosine`, and very noisy queries on `catalog`, are **slower than before**.
