# Codec and bound width

The codes and the preparation per list that this page chose were replaced by [projected codes](projected-codes.md).

**Problem.** A query scans 145,000 rows (10M × 128 `catalog`, 2,048 lists, 27 probes, k = 50). A compact code must
discard nearly all of them, lose under 1% of the true hits on any data, and give bounds with equal bits on every
instruction set. Recall below is relative to an exact scan of the same lists.

## Decisions

- **RaBitQ rather than 4-bit PQ.** PQ needs training per model, has no error bound, and its usual 64 × 4 bits are 32
  bytes against 20 in a scan that memory bandwidth limits. PQ was not built here;
  [faiss-comparison.md](faiss-comparison.md) measures Faiss's, which wins at 768 dimensions.
- **The query is quantized per list.** The published form rotates the query once and folds the centroid into the row's
  factors, which cancels badly at a large common offset. Subtracting the centroid in float64 and rotating per list costs
  about 8% of a batched query, and needs no rotated centroids or other state per model.
- **Under `dot` and `cosine`** the component along the centroid is stored as a number, and only the orthogonal rest is
  coded. That rest is never longer than the vector or its difference from the centroid.
- **Two bfloat16 factors, not three float32.** After rotation the angle between a residual and its code is nearly
  constant, so the error factor is a multiple of the scale. A row takes 20 bytes instead of 28.
- **Extreme values.** Above a magnitude of 1e16 the bound is NaN, and every comparison lets NaN pass. Such rows are
  reranked always: slow, but right.
- **Self-search.** The band also covers the query's rounding loss along its own code, so the bound of a stored vector
  against itself is never positive.

## What failed

- **1.9 standard deviations,** the published width, kept 0.981 to 0.984 of the hits in the worst test collections:
  isotropic rows at 100 and 128 dimensions. The error is proportional to the sine of the angle between the residuals,
  which is near 1 there and smaller on clustered data. A tangent to that sine keeps the bound linear, so it costs
  nothing per row, and lets the width be chosen for the worst data without widening it as much for the usual.
- **Mixing the halves after every Hadamard round,** for sizes that are no power of two, split a spike in two instead of
  spreading it: one basis vector at 768 dimensions had a mean magnitude of 0.749, against 0.798 for a Gaussian. Mixing
  after every second round passes the test for all basis vectors.

## A second bit

With one bit, 704 rows per query were read in float32, which took 39% of a batched query. A second resident bit, read
only for the survivors, cut that to 252 at recall 0.9970 instead of 0.9973, for 44 resident bytes instead of 20. Its
record recovers the signs' sum from the first bound, because a copy of the signs would need 56 bytes. An int8 copy of
each row was rejected unbuilt: it does not fit in memory, and so saves no disk read when the rows are uncached.

| First width | Second width | Recall | Refined | Reranked | Batched µs per query |
|---|---|---|---|---|---|
| 1.6 | 2.6 | 0.9867 | 1,201 | 238 | 107 |
| 1.9 | 2.6 | 0.9939 | 1,396 | 246 | 110 |
| 2.2 | 2.0 | 0.9956 | 1,719 | 209 | 110 |
| 2.2 | 2.3 | 0.9968 | 1,671 | 230 | 112 |
| 2.2 | 2.6 | 0.9973 | 1,638 | 252 | 114 |
| 2.2 | 3.0 | 0.9975 | 1,594 | 287 | 117 |
| **2.5** | **2.6** | **0.9988** | 1,931 | 256 | 116 |

Times are medians of seven interleaved rounds. Width is cheap once there is a second stage, so the widest first bound
was chosen. With it:

| Data | `l2` | `cosine` | `dot` |
|---|---|---|---|
| Fashion-MNIST, 60,000 × 784, 128 lists, all probed | 0.9996 | 0.9994 | 0.9999 |
| Gaussian, 100,000 × 128 | 0.9975 | 0.9969 | 0.9971 |
| Gaussian, 100,000 × 32 | 0.9980 | 0.9974 | 0.9976 |
| Gaussian, 100,000 × 8 | 0.9998 | 0.9999 | 0.9997 |
| Gaussian, 100,000 × 2 | 1.0000 | 1.0000 | 1.0000 |

Low dimensions need no special case: they are padded to 64 before the rotation.

## Real and awkward data

With [sub-lists](sub-lists.md), 500 unseen queries, and 64 or 128 lists of which an eighth or a quarter are probed.
MiniLM is 114,230 all-MiniLM-L6-v2 embeddings of WordNet definitions, of dimension 384. Cells give recall at k = 50; at
k = 1 and 10 it was at least 0.9978 in every case.

| Data | MiniLM `l2` | MiniLM `cosine` | MiniLM `dot` | Fashion-MNIST `l2` |
|---|---|---|---|---|
| Unchanged | 0.9996 | 0.9996 | 0.9996 | 0.9997 |
| 1,000 added to each component | 0.9993 | 0.9994 | 1.0000 | 0.9996 |
| Rows drawn by Zipf(1.3), so mostly duplicates | 0.9991 | 0.9992 | 0.9999 | 0.9999 |
| Log-normal norms | 0.9994 | 0.9995 | 0.9996 | 0.9997 |
| Queries and half the rows shifted, unseen in training | 0.9998 | 0.9985 | 0.9991 | 0.9995 |
| Queries 10 times as far from the mean | 0.9994 | 0.9996 | 0.9992 | 0.9997 |
| Queries with noise of 10 standard deviations | 0.9980 | 0.9987 | 0.9980 | 0.9992 |
| Queries that nearly equal a row | 0.9992 | 0.9994 | 0.9993 | 0.9996 |

Fashion-MNIST gave 0.9996 under `cosine` and 1.0000 under `dot`. Unchanged data took 220 to 250 µs per single query for
MiniLM and 90 to 180 for Fashion-MNIST, on a loaded machine. Routing loses far more than the codes under `dot`: a quarter
of the lists held only 0.66 of MiniLM's neighbors with the offset, 0.73 with varying norms and 0.83 with duplicates.
