# The codec of the in-segment index

**Problem.** A prototype index was 2.8 to 4.8 times as fast as the best Faiss index, but served only `l2` on float16 rows of
moderate size, with one global clustering. The product needs all metrics, any dimension and magnitude, tiny segments, rows
that stay in their shared list, and results that do not depend on which worker scans what. `src/codec` is that port. It
replaces the codes of [codec.md](codec.md) and [projected-codes.md](projected-codes.md).

Figures are from one core of an Emerald Rapids machine at a load of 50 to 300 on 32 cores, so counts are exact and times
vary by 30%. Datasets: `embedding` 400k x 768 in 632 lists, image patches 500k x 768 in 707, `catalog` 1M x 128 in 1,000;
500 queries, k = 50. *Loss* is the share of the true neighbors in the probed lists that a search misses.

## What differs from the prototype, and why

| Prototype | Product | Reason |
|---|---|---|
| float16 factors | The high 12, 16 or 20 bits of a float32; terms round down | No overflow for outliers, no underflow for tight clusters; unpacking is a mask or a shift |
| Mean and RMS radius | Medians of 255 rows | One row at 1e30 moved the mean, and all others lost their bits |
| Centers on the axes | int8 centers in the original components | Their score is exact whatever the axes miss |
| The query's energy outside the axes is added | The row's is subtracted, and added to its error norm | Right also for rows unlike the sample |
| Row scale 15% of the way to unbiased | Unbiased | See below |
| Fixed margins | Deviations, measured per local list against other rows | Margins then mean the same in 2 and in 4,096 dimensions |
| The best `fine_count` lists | A bound per list, and [a cutoff](list-cutoff.md) | A count depends on which lists share a worker |
| Jacobi rotations | 6 orthogonal iterations on 8,192 residuals | Training takes 1.1 s at 768 dimensions; 20 iterations gain nothing |
| Four tables from float16 codewords | Three, from int16 pairs | Coarse codes are unnecessary below shared lists |

All metrics share one score. `cosine` normalizes. Under `dot` the query is scaled to the rows' typical length n, and
-2 q.x = |q - x|^2 - (|x|^2 - n^2) - 2 n^2, so the middle term joins the stored offsets.

A list below 128 rows has no centers of its own. A sample below 4,096 rows trains nothing: the axes are the components, and
the codebooks are those of isotropic data. The same holds for supplied centroids and for the models of old releases.

## The row scale

| Scale, `embedding`, 32 lists | Rows refined | Loss |
|---|---|---|
| 15% of the way, width 1.5 | 564 | 0.46% |
| Unbiased, width 0.7 | 878 | 0.40% |

The shrunken scale is cheaper, but its margin must cover a bias that depends on how near the neighbors are. With the
prototype's constant, recall was 0.17 on 127 Gaussian rows of 768 dimensions, and 0.68 on near duplicates. The unbiased
scale needs no tuning, for about 10 µs.

## Wrong guesses that tests found

- **A row beyond the range** got the offset -2^100, which I took for minus infinity. Under `dot`, real scores reached
  -2^136, so such rows lost to shorter ones (recall 0.79). Scores below -2^99 now map to minus infinity.
- **Errors along other rows predict errors along queries.** Not under `dot`, where all queries share the direction to the
  zero vector, and binary rows err along it (0.974). Mixing both directions in one sample diluted it; the larger counts.
- **The RMS describes the errors.** Rows with one dominant component need the fourth moment (0.984), and their pairwise
  cosines are mostly 0, so the spread needs the floor 1 / sqrt(dimension) (0.97).
- **A limited cosine is safe for lists.** A near copy of a row has the cosine 1. With k near copies in another segment, the
  row was lost for 16 of 20 queries. A list's bound now falls for every query as near as its farthest row. That did not
  replace the rule for lists of near duplicates: without it, 40 copies per item gave 0.971.
- **Centroids can stand in for a sample.** Trained on 1,200 centroids, a codec read 203 rows per query, against 102 with a
  sample. An isotropic one reads 130, and scans 1.4 times as long as a trained one (632 lists).

## Each option's gain

Row codes scanned at a loss of 3%, `embedding`, 128 lists. The base is 20,900.

| Option | Rows | Kept |
|---|---|---|
| 15 k-means iterations instead of 6 | 20,200 | 10 |
| Then: clustering on 768 axes instead of 320 | 21,900 | No |
| Then: fine lists of 24 rows | 20,000 | No: more blocks per row |
| Then: the list's bias halfway from its least to its mean energy | 18,800 | No: unsafe in few dimensions |
| Fine codes of 24 words instead of 15 | 20,100 | No |
| Training clusters of 3 or 32 rows instead of 8 | 20,600; 21,200 | No |
| Radius from the farthest row instead of the RMS | 22,000 | No |

- Moving rows so that fine lists fill whole blocks scans 2% more rows, in about 7% less time (ratio to the reads of the
  same run; near the noise). Kept.
- A first round of 16 fine lists instead of 64 refined 1,431 rows instead of 964.
- A second, intermediate threshold before the last refinements saved 6 of 817. Removed.
- Prefetching 40 or 160 lines ahead instead of 80 made no measurable difference.

## Against the prototype

`embedding`, AVX2, recall 0.95, consecutive runs before the cutoff and the filled blocks:

| | Row codes | Refined | Read | µs |
|---|---|---|---|---|
| Prototype | 13,900 | 596 | 89 | 199 to 224 |
| Prototype, rows stay in their coarse list | 16,700 | 607 | 91 | 198 to 228 |
| Product, float32 rows, without routing | 24,300 | 1,028 | 90 | 315 to 333 |

The prototype also has 948 lists instead of 632, and ranks them with their radii. The product's profile: row codes 33%,
exact distances 17%, selection 8% (since reduced by block minima), projection 8%, refinement 9%, fine codes 6%, expanding
them 5%, tables 2%, centers 2%. The AVX2 row kernel is bound by its 28 vector operations per word of 16 codes. Storing byte
planes would save 4 of them, and cost AVX-512 one; [scan-cost.md](scan-cost.md) has that change.

Encoding takes 27 to 31 µs per row at 768 dimensions and 5 to 7 at 128. Codes take 163.7 and 57.6 bytes per row.

## Against Faiss

Commit `8974e32`, one core of an Emerald Rapids machine at a load of 45 to 90, routing included, recall@50 from 0.950 to
0.958. Queries per second are medians and ranges of 3 interleaved rounds. Both datasets have 500k x 768 rows, and both were
used for tuning; no held-out dataset was measured.

```sh
options=(--lists 2048 --sivf-lists 707 --rounds 3 --instruction-sets avx2 avx512)
scripts/compare-faiss "${options[@]}" --generator embedding --dimension 768 --rows 500000 --codecs 'sivf|PCAR384,PQ192x4fs'
scripts/compare-faiss "${options[@]}" --dataset PATCHES --codecs 'sivf|PCAR384,PQ192x4fs|PCAR192,PQ192x4fs'
```

| Dataset | Mode | sivf | Faiss IVF-PQ | Ratio |
|---|---|---|---|---|
| `embedding` | AVX2, batch | 3,211 (3,063 to 3,287) | 2,334 (2,030 to 2,612) | 1.38 |
| `embedding` | AVX2, single | 2,731 (2,625 to 3,040) | 1,103 (1,083 to 1,172) | 2.48 |
| `embedding` | AVX-512, batch | 4,442 (3,483 to 4,958) | 2,594 (2,579 to 2,689) | 1.71 |
| `embedding` | AVX-512, single | 3,853 (3,241 to 4,023) | 1,146 (1,026 to 1,252) | 3.36 |
| Patches | AVX2, batch | 7,773 (7,165 to 10,319) | 5,426 (5,250 to 5,807) | 1.43 |
| Patches | AVX2, single | 6,285 (6,147 to 6,668) | 3,963 (3,786 to 4,555) | 1.59 |
| Patches | AVX-512, batch | 10,115 (9,567 to 12,428) | 6,239 (6,080 to 6,493) | 1.62 |
| Patches | AVX-512, single | 8,127 (8,126 to 8,681) | 4,342 (4,094 to 4,679) | 1.87 |

The target of 3 times Faiss is met in one of the eight cases. Faiss had only one list count and one or two codecs, so a full
sweep can only lower these ratios. SymphonyQG was not run. sivf keeps 169 bytes per row resident, and Faiss 104.
