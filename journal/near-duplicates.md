# Bounds among near duplicates

**Problem.** With 40 very close copies of each item and `k` = 10, a search of all lists had recall 0.59, against 1.0 at exact precision.
With 60 noisier copies it had 0.64, so no `nprobe` could reach the target.

*Loss* is the percentage of the true neighbors that a quantized scan of all lists misses. Runs are in process, with 400 queries of unseen items,
on 100,000 copies of `catalog` rows under `l2` unless stated. Noise is relative to the items' deviation. Counts are per query at 40 probes.

## Four causes

Disabling one stage's bound at a time attributed the loss at `k` = 10:

| Data | Loss | Without the block bound | Row bound | Refined bound |
|---|---|---|---|---|
| 40 copies, noise 0.002 | 39.2 | 39.2 | **0.3** | 38.9 |
| 60 copies, noise 0.5 | 4.3 | 3.4 | **0.9** | 4.3 |
| 16 copies, noise 0.02 | 26.7 | 24.7 | **4.0** | 26.5 |
| 16 copies of clustered rows of rank 12, noise 0.2 | 3.9 | **0.0** | 3.9 | 3.9 |
| 60 copies of Fashion-MNIST's pixels; new copies as queries | 1.6 | 1.6 | 1.6 | **0.2** |
| 1M `catalog` rows without copies, `k` = 50 | 1.1 | **0.1** | 1.0 | 1.1 |

1. **Gains were extrapolated.** A list [calibrates](blocks.md#calibration) its gains on the 16 nearest neighbors of its rows. Copies differ by isotropic noise,
   a quarter of which lies in the 32 axes, so the row gain saturated at 2. Items differ mostly within the axes, so their bounds exceeded their distances.
2. **With about 16 copies, the calibration looks normal.** The last neighbor is another item, but the gains still come from copies. The blocks are
   also tight, and their rows' margins, which are proportional to the codes' scales, vanish.
3. **The margin for rounding the query was 1.5 deviations.** That suffices while the codes' error dominates. Among close copies, rounding dominates.
4. **A projected block's gain was too high for a query with little distance outside the axes.** This is most of the loss on ordinary data.

## Options

| Option | Result |
|---|---|
| Recalibrate in the writer, without near duplicates | Not built: existing segments would keep their gains, and recalibrating at load would read all rows. |
| A row gain of 1 everywhere | Not built. Without any row bound, `catalog` refines 14,600 rows instead of 720; a gain of 1 would lie between. |
| Distrust a gain that exceeds the inverse of the residuals' share in the axes | Their product is 0.92 to 1.05 on `catalog` and 1.5 with close copies, but 1.08 with noise 0.5 and 0.86 with noise of the items' own spectrum. |
| **Apply a gain only up to a multiple of the calibration's neighbor distance,** which the file has as the block floor | At 1.3 times, 24 or more copies lose at most 0.3, but `catalog` refines 37% more rows. At 2 times it refines 7% more, and at 2.5 times 2%. 16 copies still lose 21.6. |
| **Also shorten that range where blocks are tight** | See below. |
| A rounding margin of 3 deviations everywhere | The pixels lose 0.3, but `catalog` reranks 5% more rows. **Raising it only where rounding is large against the range** costs `catalog` none. |

The range adds one fused multiply-add and one minimum per block of 16 codes. It is a function of the segment alone, so keys still do not depend on the order of scanning.

**Tightness** is the squared scale of a row code, times the dimension and the row gain, over the neighbor distance. Its median per list is
0.55 to 0.80 on `catalog` of 50,000 to 1M rows and 128 to 1,536 dimensions, and 0.04 to 0.37 with 12 to 16 close or noisy copies. A reader computes it from the resident codes.

| Share of the range | Loss with 16 copies |
|---|---|
| Proportional to the median | 2.7, since those lists' gains are too high as well |
| Its cube | 0.6, and 1.02 in the unit test, because half of the blocks of some lists mix two items |
| **The cube of the lower quartile** | 0.15 |

Beyond its range, a block's gain was first a constant of 0.55, which still lost 0.7 on the clustered rows: one stray row in a block of 15 copies is far
from their mean. Half of the list's own gain loses 0.2 or less.

**The block gain on ordinary data,** at 1M rows and `k` = 50:

| Change | Loss | Blocks |
|---|---|---|
| None | 1.10 | 1,005 |
| All gains times 0.95; times 0.9 | 0.72; 0.43 | 1,165; 1,343 |
| A margin for the error of the centroid code | 0.93 | 1,074 |
| Lower for distant lists; for near lists | 0.81; 1.06 | 1,087; 1,041 |
| At most 0.62, **0.58** or 0.55 times the limit that the query's outer distance gives, instead of 0.85 | 0.85, **0.66**, 0.45 | 1,037, **1,082**, 1,139 |

## Result

| Loss at `k` = 10; 50 | Before | After |
|---|---|---|
| 40 copies, noise 0.002 | 39.2; 23.6 | 0.22; 0.03 |
| 60 copies, noise 0.5 | 4.3; 7.6 | 0.00; 0.01 |
| 16 copies, noise 0.02 | 26.7; 21.3 | 0.15; 0.01 |
| 16 copies, noise 0.1 of the items' spectrum | 2.7; 3.4 | 0.03; 0.00 |
| 16 copies of clustered rows | 3.9; 3.4 | 0.03; 0.01 |
| Pixels; new copies as queries | 1.6; 0.8 | 0.28; 0.14 |
| `catalog`, 100,000 rows | 0.50; 0.63 | 0.12; 0.19 |
| `catalog`, 1M rows | 0.45; 1.10 | 0.28; 0.65 |
| `catalog`, 5M rows | 0.48; 0.89 | 0.35; 0.66 |

The highest remaining loss among copies is 0.60, for new copies of items with 40 copies of noise 0.3 in the items' spectrum. Unseen queries among close copies
now refine about 2,000 rows instead of 150 to 350.

**Cost on `catalog`,** as the median ratio of CPU times in 41 interleaved rounds on a loaded Zen 5 virtual machine. At 1M rows, recall 0.95 needs 36.1 probes instead of 37.1.

| After over before | AVX-512, single | AVX-512, batched | AVX2, single |
|---|---|---|---|
| 1M × 128, 37 probes | 1.05 | 1.02 | 1.05 |
| The same, 36 probes against 37 | 1.00 | 0.99 | 1.03 |
| 200,000 × 768, 42 probes, measured twice | 1.04, 1.02 | 1.02, 1.01 | 1.02, 1.02 |
