# Blocks instead of sub-lists

**Problem.** [Sub-lists](sub-lists.md) of about 40 rows left 40% of the probed rows to scan, and their 80-byte centroids
and uneven sizes made selecting and planning them 14% of a batched query. With [projected codes](projected-codes.md), a
centroid takes 16 bytes, so there can be more of them.

## Size and form

NumPy, with the true threshold and 2,048 lists. Cells give the share of the probed rows that must be scanned to keep 99.7%
of the hits. `d` is the projected distance to the centroid, and `R` that of its farthest row.

| Score | 10M × 128, 31 probes | 1M × 768, 56 probes |
|---|---|---|
| d², k-means with 40 rows on average | 25.2% | 49.8% |
| d², 16 rows on average | 16.1% | 31.9% |
| **d², 16 rows, balanced** | 14.7% | 31.6% |
| d² − R² / 2 | 13.8% | 36.6% |
| d² − R² | 24.2% | 54.1% |

Balancing costs nothing, and makes a sub-list exactly one block of the kernel: three aligned cache lines and no directory.
Centroids are codes like those of rows, so one kernel serves all three stages. The score is d² − 0.3 R².

A logistic regression on seven more features, among them the distances to the list's centroid and to the nearest one,
lowered 12.5% to 10.0% at 60 probes. That was in sample, and was not built.

## Clustering

Three Lloyd iterations add a price to crowded blocks, and an auction then fills each exactly. The rest of this page is the
engine on a fourth to a sixth of the lists of 10M × 128, with the true threshold. Each row changes one thing.

| Change | Blocks scanned | Loss |
|---|---|---|
| None: 3 iterations, price step 0.01, bid step 0.05 | 21.1% | 0.43% |
| 1 iteration; 6 iterations | 22.6%; 20.1% | 0.51%; 0.36% |
| Price step 0.003; **0.02** | 21.6%; 20.6% | 0.51%; 0.30% |
| Bid step 0.01; 0.2 | 20.9%; 21.3% | 0.43%; 0.46% |
| Groups of up to 1,024 blocks instead of 256 | 20.5% | 0.47% |
| 2 bits per centroid component instead of 3 | 22.6% | 0.45% |
| Axes from 2,048 centroids and 8 iterations instead of 512 and 3 | 21.4% | 0.50% |

All are flat, so the bid step became 0.3, which needs fewer bids. **Writing a segment costs more than before:** 42 CPU seconds
instead of 34 for 10M × 128, and 10.9 instead of 9.4 for 1M × 768. MiniLM takes 1.8 times as long and Fashion-MNIST 2.4
times, because their clustering runs in float32 on all dimensions.

## Calibration

Up to 32 rows of a list look up their 16 nearest in it. The block gain is the inverse of the mean plus 3.3 standard
deviations of their blocks' scores over the threshold, lowered for lists of few blocks. A constant gain was no better:
17.7% of the blocks at a loss of 0.55%, against 17.0% at 0.62%. With 3.0 deviations, 11.7% lost 1.3%. A lost point of recall
costs a sixth more probes, and in a cluster more messages, so the cautious value stayed.

- **A stored vector must find itself,** and a balanced block need not be its nearest. The score of a wide block is lowered
  until all its rows pass. That first cost 15% more blocks, and less once the rounding margin used true norms.
- **Lowering wide blocks three times as much** cost 23% more blocks and found nothing more. It was meant to fix a test whose
  real cause was [correlated errors](projected-codes.md#what-failed).
- **Short lists of high rank gain nothing.** With 256 lists, 87% of Fashion-MNIST's blocks and 89% of MiniLM's are scanned.
