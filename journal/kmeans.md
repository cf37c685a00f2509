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
