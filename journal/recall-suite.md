# The recall suite

**Problem.** Default searches lost much of their recall on ordinary data: re-listed items, category filters, new categories, a large `k`
and averaged queries. No test or benchmark showed it. They all used `k` = 50, no filter, and data without near duplicates, and
`/recall` queries with stored rows.

## What it shows on release 0.1.0

128 of 245 cases reached 0.95, in a [run](recall-suite-0.1.0.md) of 6 minutes with three jobs on a loaded machine. *Constant* is the
least explicit `nprobe` that reaches 0.95, *All lists* the recall when every list is probed, and *Reported* that of `/recall`.

| Case | Recall | Scanned rows | Share | nprobe | Constant nprobe | Its share | All lists | Reported |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| catalog-relisted/l2/unseen/k=50 | **0.324 ± 0.018** | 568 | 0.6% | 1.3 | none |  | 0.7724 | 1.000 |
| catalog-relisted/l2/copies/k=50 | 1.000 ± 0.000 | 378 | 0.4% | 1.0 | 1 of 316 | 0.4% | 1.0000 | 1.000 |
| pixels-relisted/l2/unseen/k=50 | **0.607 ± 0.021** | 420 | 0.4% | 1.1 | 5 of 316 | 1.8% | 0.9994 | 0.995 |
| text-relisted/cosine/unseen/k=50 | **0.576 ± 0.017** | 1,451 | 1.2% | 3.1 | 34 of 346 | 10.7% | 0.9996 | 0.977 |
| images-relisted/cosine/unseen/k=50 | **0.800 ± 0.010** | 1,199 | 2.0% | 3.9 | 9 of 245 | 4.2% | 0.9998 | 0.980 |
| categories/cosine/unseen/k=50 | 1.000 ± 0.000 | 386 | 0.4% | 1.0 | 1 of 316 | 0.4% | 0.9998 | 1.000 |
| categories/cosine/unseen/half-of-categories/k=50 | **0.637 ± 0.019** | 527 | 1.1% | 3.2 | 74 of 316 | 23.3% | 0.9994 | 1.000 |
| categories/cosine/unseen/independent-2%/k=50 | **0.440 ± 0.005** | 103 | 5.2% | 16.5 | 152 of 316 | 48.0% | 0.9998 | 1.000 |
| categories/cosine/first/other-categories/k=50 | **0.194 ± 0.013** | 535 | 0.6% | 2.1 | 99 of 316 | 31.3% | 0.9994 | 1.000 |
| deleted-categories/cosine/first/k=50 | **0.090 ± 0.010** | 405 | 0.4% | 1.1 | 99 of 316 | 34.7% | 0.9992 | 1.000 |
| distant-new-categories/l2/new/k=50 | **0.757 ± 0.005** | 4,382 | 4.4% | 15.0 | 50 of 316 | 14.7% | 0.9997 | 0.971 |
| distant-new-categories/cosine/new/k=50 | **0.789 ± 0.012** | 19,347 | 19.3% | 47.2 | 229 of 316 | 72.3% | 0.9999 | 0.978 |
| distant-new-categories/dot/new/k=50 | **0.672 ± 0.016** | 43,307 | 43.2% | 114.4 | 230 of 316 | 74.3% | 0.9995 | 0.982 |
| nearby-new-categories/l2/new/k=50 | **0.869 ± 0.004** | 4,712 | 4.7% | 16.0 | 27 of 316 | 8.0% | 0.9998 | 0.976 |
| catalog/l2/unseen/k=200 | **0.934 ± 0.002** | 13,971 | 14.0% | 40.3 | 48 of 316 | 16.4% | 0.9956 | 0.935 |
| catalog/l2/unseen/k=1000 | **0.854 ± 0.004** | 14,032 | 14.0% | 40.7 | 69 of 316 | 23.3% | 0.9966 | 0.846 |
| catalog/l2/unseen/k=10000 | **0.549 ± 0.008** | 13,041 | 13.0% | 38.0 | 139 of 316 | 46.9% | 0.9971 | 0.850 |
| close-copies/l2/unseen/k=10 | **0.593 ± 0.017** | 100,000 | 100.0% | 316.0 | none |  | 0.5934 | 1.000 |
| catalog/cosine/profiles/k=50 | **0.737 ± 0.005** | 10,403 | 10.4% | 33.0 | 111 of 316 | 34.9% | 0.9964 | 0.958 |
| text-768/l2/profiles/k=50 | **0.507 ± 0.006** | 20,033 | 20.0% | 56.0 | 244 of 316 | 78.9% | 1.0000 | 0.964 |

The last comparisons separate three faults. A constant exists wherever only the choice of `nprobe` is wrong. Where none exists, the
[scan's bounds](near-duplicates.md) lose the neighbors. And `/recall` does not notice either fault on near duplicates.

## Datasets that were too easy at first

| First attempt | Recall | What made it hard |
|---|---|---|
| 200 categories of 500 rows, with a filter on half of them or an independent 2% | 0.96 and 0.99 | More categories than lists, so that `nprobe` is calibrated to 1. With 200 rows each: 0.62 to 0.80, and 0.37 to 0.67. The suite has 100 rows each. |
| New categories in another subspace, half as wide as the old rows | 0.93 to 0.98 | A tight category falls into few lists and is found. It must be as wide as the old rows: 0.51 to 0.79, varying with the model. |
| The distant new categories among 30,000 rows | 0.99 | The noise must outnumber the 2√N rows that set the outlier threshold, so the small form uses 60,000. |

## Choices

- **One generator per dataset.** The suite runs `sivf generate` instead of holding NumPy copies of `catalog` and `embedding`. 200,000 rows of
  768 components took 0.33 s of user time, which is why only the truth is cached.
- **The cached truth is the `k`-th distance,** keyed by a hash of the rows, the queries and the eligible IDs, so it cannot be stale. A hit counts if it
  is no farther, which treats ties fairly. The suite computes the hits' distances itself.
- **Real near duplicates pass through the model:** edited texts and shifted images. They mislead the calibration of `nprobe` as added noise does,
  but they did not expose the fault in the bounds, which lost at most 0.4% on them. Both kinds are needed.
- **The loaders of `sivf bench` keep only the IDs that their share can contribute:** the mean plus 8 deviations plus 10, which is 12 of 100 with 1,000
  processes. The merge proves that no share was cut too short, or fails. Storing the shares in a second collection would need no copying of files, but it would
  add a log and a tail to the cluster under test, and was not built.
