# K-means

## Problem

Training must be deterministic, scale to 65,536 lists, and match plain k-means: on 10M catalog rows with 2,048 lists,
Faiss needs `nprobe` 27 and 149k scanned rows for recall@50 0.95, and trains for 11 s on 8 threads. One unrestricted
iteration over 3M rows and 65,536 lists would take about 90 core-seconds, even with the int8 screen.

## Method

Each variant trained 2,048 lists on 524,288 rows. Recall comes from the lists of the true top 50 of 1,000 queries,
interpolated to 0.95. Squared error and list sizes come from 500,000 other rows, scaled to 10M. Scanned rows vary by
about 3% between seeds, so the squared error is the steadier measure. Times are core-seconds on a loaded machine.

| Variant | Time | Squared error | `nprobe` | Rows | Largest list |
|---|---|---|---|---|---|
| Plain Lloyd from random rows, 25 iterations | 29.9 | 21.41 | 25.6 | 140k | 15,200 |
| 16-way tree alone | 1.4 | 23.60 | 38.5 | 199k | 21,200 |
| Tree, 5 restricted iterations | 6.9 | 22.12 | 30.5 | 160k | 13,520 |
| **Baseline:** tree, 10 restricted iterations | 10.4 | 21.77 | 29.2 | 156k | 14,300 |
| 20 iterations | 23.0 | 21.54 | 27.3 | 149k | 14,400 |
| Unrestricted iterations | 24.6 | 21.69 | 28.5 | 151k | 14,020 |
| Repair of empty lists only | 13.9 | 21.78 | 28.1 | 152k | 24,160 |
| Repair below 1/2 of the mean size, not 1/4 | 9.4 | 21.84 | 29.1 | 153k | 8,820 |
| Tree leaves of up to 256 lists | 11.6 | 21.70 | 29.1 | 158k | 10,580 |
| Over-relaxation 1.5 | 13.2 | 21.64 | 28.0 | 151k | 14,240 |
| Over-relaxation 1.8 | 10.1 | 21.59 | 27.2 | 148k | 12,160 |
| Over-relaxation 2.0 | 11.9 | 21.55 | 27.0 | 148k | 12,300 |
| 1.8, random initialization without a tree | 13.3 | 21.53 | 26.7 | 148k | 10,520 |
| 1.8, 16 iterations | 18.2 | 21.46 | 26.1 | 144k | 11,440 |
| **Chosen:** 1.8, 12 iterations; three seeds | 10.3–14.1 | 21.53 | 26.6–27.4 | 145–149k | 12,140–14,340 |

A restricted iteration compares the rows of 16 consecutive lists with the union of those lists' 64 nearest centroids.

## Findings

- Over-relaxation is the only large gain at no cost: 10 iterations nearly equal 20 plain ones.
- The guess that the tree would improve quality was wrong: random rows are slightly better. The tree stays because it
  supplies the first assignment without comparing every row with every centroid.
- The restriction costs 0.4% of squared error and halves the time at 2,048 lists.
- Repair costs no squared error and cuts the largest list from 4.9 to 2.9 times the mean.
- The goal of a few core-seconds is missed. The kernel is 11% of the profile; the rest is spread over the per-row cost of
  encoding, selection and rescoring, and two passes over the sample in memory per iteration. Fusing the passes is untried.

## 65,536 lists

Training on 3M rows took 196 core-seconds, in one run. Against the true neighbors among 300M rows, recall@50 0.95 needs
`nprobe` 54.5 and 255k rows.

Lists are numbered by recursive 2-means, with each pair of halves oriented toward the adjacent ranges. With 40 equal ID
ranges, the 65 nearest lists of a query lie in 11.6 ranges. With 2,048 lists, the 27 nearest lie in 11.0 ranges, against
20.0 without the numbering.

## Assignment by int8 scores

K-means does not need the nearest centroid. A new kernel keeps the lowest screen score per lane, with no selection and no
rescoring. Query codes stay within ±64 on every instruction set, so the model is still the same everywhere. If the bounds
of the winner differ by more than 25%, as for far-apart clusters or extreme magnitudes, the row is assigned exactly.
Candidates are chosen, and small lists repaired, only every few iterations.

2,048 lists on 524,288 rows of catalog seed 2, so the errors are not comparable with those above. One run each, at a load
average of 50:

| Variant | Core-seconds | Squared error |
|---|---|---|
| Exact assignment, 12 iterations, 64 neighbors | 12.0 | 19.231 |
| Int8 scores, 12 iterations, candidates every 3 | 5.1 | 19.277 |
| 16 iterations, every 4 | 7.1 | 19.220 |
| 24 iterations, every 4; every 3 | 9.6; 8.4 | 19.160; 19.162 |
| 24 iterations, 32 neighbors; 128 neighbors | 9.1; 8.9 | 19.263; 19.096 |
| 40 iterations | 15.7 | 19.109 |

The neighbor count was the cheaper lever, because fetching and encoding a row cost more than multiplying it. The choice
is 16 iterations and 96 neighbors. Side by side with three seeds, it took 8.1–10.0 s against 14.3–15.1 s, for an error of
19.16–19.18 against 19.23–19.26. With 65,536 lists on 3M rows it took 116 s against 170 s, for 13.497 against 13.520, in
single runs under different load. The effect on scanned rows was not measured; by the first table it is about 2%.

Fetching rows is now 23% of the profile, the kernel 26%, encoding 12% and the centroid update 10%.

## Encoding the sample once

Each iteration fetched 512 bytes per row and encoded them relative to the center of its candidates. The sample is now encoded
once, relative to its own center, and only rows whose bounds are then too wide take the old path. For 2,048 lists on 262,144
rows, two consecutive runs took 3.7 and 3.0 core-seconds, and 8.5 and 4.6 on AVX2, where other runs of the old version took
6.3. For 65,536 lists on 4.2M rows, concurrent runs took 125 and 102, with equal squared error. The kernel is now 45% of the
profile and the centroid update 16%.

## More rows than fit in memory

The sample has only 64 rows for each of 65,536 lists. `nprobe` and rows are those for recall 0.95 of the 1,000 truth queries
among 300M rows, in one run each:

| Training rows per list | Memory for rows | Squared error | `nprobe` | Rows |
|---|---|---|---|---|
| 64 | 2.1 GB | 14.92 | 51.4–51.8 | 241–242k |
| 128 | 4.3 GB | 14.75 | 48.9 | 226k |
| 256 | 8.6 GB | 14.64 | 46.4 | 215k |
| 64, then 12 mini-batches of 16, as a running mean | 2.1 GB | 14.72 | 50.7 | 232k |
| 64, then 4 mini-batches, with earlier rows weighted by 0.4 to 0.5 | 2.1 GB | 14.77 | 49.7 | 229k |
| **The same with 12** | 2.1 GB | 14.67 | 48.0 | 219k |

Mini-batches get most of the gain of a sample that a 16 GiB worker could not hold. These figures are from a NumPy prototype;
the trainer weights all earlier rows by 0.4, and was not measured at this size. The batches total at most a sixteenth of the
rows, so they add at most that share to the cost of assignment. But one worker reads and assigns them all: by estimate, 40 to
80 s more for 300M rows.
