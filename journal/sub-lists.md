# Sub-lists

Sub-lists were replaced by [blocks](blocks.md), which keep the bound in the key and the calibration per list.

**Problem.** A query that shares no list with another is limited by the stream of codes: 20 bytes for each of 90,000 to
280,000 probed rows. Ranking sub-lists by their centroids and scanning the best few cut that 3 to 5 times in a trial,
but such a budget depends on which segments share a call. The result must not.

**Design.** Each list of at least 256 rows is divided by k-means into sub-lists of about 40 rows. The query's distance
`d` to a sub-list's centroid gives a lower bound for its rows, which enters their key. A sub-list whose bound exceeds
the threshold is not read, so any threshold, learned in any order, selects the same rows. The price: a key now depends
on the other rows of the segment's list, so a merge can change an approximate result. A snapshot still cannot.

Recall here is relative to an exact scan of the same lists. All times are CPU time on a heavily loaded Zen 5 machine.

## The form of the bound

A NumPy trial with an ideal threshold `T`, k = 50, 12 probes and 3,000 to 4,700 rows per list. `R` is a sub-list's root
mean square radius. Cells give the share of the probed rows that must be scanned for recall 0.99, and the parameter `p`.

| Scan if | `catalog`, 32 rows | `catalog`, 64 | Fashion-MNIST, 64 | Gaussian 8-d, 64 | Gaussian 128-d, 64 |
|---|---|---|---|---|---|
| (d² + R² − T) / 2dR ≤ p | 0.218 (0.63) | 0.331 (0.66) | 0.066 (0.59) | 0.089 (0.91) | 0.917 (0.36) |
| (d² − T) / R² ≤ p | 0.280 (1.05) | 0.377 (1.02) | 0.059 (0.69) | 0.149 (2.77) | 0.925 (−0.17) |
| **d² / T ≤ p** | 0.199 (1.61) | 0.294 (1.69) | 0.051 (1.38) | 0.105 (3.25) | 0.932 (0.90) |

The plain ratio is about the best, and it is the cosine rule minimized over the row's radius: d² sin²θ. No constant
suits all data, so each list calibrates its own: 32 of its rows look up their 16 nearest in the list, and the fifth
percentile of T / d² is lowered by a safety factor. The proven bound (d − radius)² takes over for far queries.

The trade is steep. On 4M × 128 `catalog` with 1,024 lists and 20 probes (89,000 rows), with the key of rank 100 given:

| Safety factor | Rows scanned | Recall |
|---|---|---|
| 0.80 | 22,100 | 0.985 |
| 0.78 | 25,300 | 0.989 |
| **0.72** | 35,100 | 0.996 |

A point of recall costs about 17% more probes, and the scan of codes is a third of a query, so 0.996 was kept.

## What failed

- **One bound for every k.** At k = 50 it kept 0.985, but at k = 10 only 0.963 and at k = 1 0.926: a lower threshold
  hides the same neighbor more often. Bounds now shrink with k, to 0.7 at k = 1, which gave 0.997 and 0.999. A bound
  below the list's typical neighbor distance, and that of the nearest sub-list, do not apply at all.
- **Short lists calibrate too high,** since their sample has no query from another list: 0.976 on 8-d rows in lists of
  500. I first blamed the codes, and wider bands changed nothing. The factor n / (n + 5) for n sub-lists gave 0.999.
- **Squaring the calibrated ratio,** to prune more on data of high intrinsic dimension. It took 768-d `catalog` from
  0.9995 to 0.9959 as intended, but 16-d Gaussian rows to 0.957.
- **Fewer than 4 dimensions.** One 1-d test kept 0.988, and 3-d queries were no faster, so such lists are not divided.
- **26 rows per sub-list** were as fast as 40, at recall 0.9942 instead of 0.9956 and 47.3 bytes per row, not 46.2.
- **`dot` is not divided.** Its bound would need each sub-list's norms, and was not built.

## Centroids and codes

A centroid has 4 bits per dimension: 80 bytes per sub-list, a tenth of its codes. With 8 bits, the memory target would
not allow fewer than 40 rows. The rounded centroid is the real one, and rows are assigned by the query's own integer
arithmetic, so a stored vector is always in its nearest sub-list.

Codes describe the row's difference from that centroid. The query is still rounded once per list: the centroid's share
of the estimate moves into the row's offset, and only two terms differ between sub-lists. Under `cosine` that needs a
constant offset weight, so a divided list is Euclidean on unit vectors. About 190 rows per query are reranked; the
former codes needed 256 on 10M rows.

| µs per query, fastest of 7 interleaved rounds | Single | Batch of 1,000 | Batch of 16 with `max_key` |
|---|---|---|---|
| 4M × 128, every sub-list scanned | 163 | 128 | 143 |
| With the bounds | 129 | 98 | 105 |

Writing a segment with given lists runs at 470,000 rows/s per core at best on the loaded machine, against 720,000 to
1,390,000 before. Calibration first used an `ExactIndex`, whose principal components took 8% of that time.
