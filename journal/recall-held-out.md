# Recall on held-out datasets

## Problem

The probe rule was developed against the recall suite, so that suite cannot show that it generalizes.

## Method

The held-out set has 75 cases in `tests/support/held_out_scenarios.py`. Its datasets, queries and filters are model-written, by an
author who had not seen the rule, its fitting data or its documentation. Some are transformations of the suite's real text and image
embeddings. The cases were debugged on release 0.1.0 only, and committed. Then they ran once on commit `82b4fc1`. No case was changed
or dropped afterwards. The later runs at the end of this page are no longer held out.

```sh
PYTHONPATH=tests .cache/venv/bin/python bench/measure_recall.py --set held-out --queries 1000 --real-directory DIRECTORY
```

Recall is the mean with its standard error, in bold below the target. A share is relative to the rows that exist and match the filter.
The constant `nprobe` is the least that reaches the target, to within 10%, chosen per case with knowledge of the truth.

## Result

| | Release 0.1.0 | Probe rule |
|---|---|---|
| Cases that reach their target | 56 of 71 | 73 of 75 |
| Lowest recall at the default target | 0.800 | 0.949 |

Release 0.1.0 has no `target_recall`, so four cases do not run on it.

**Misses.** Both are within one standard error of the target, and count as misses. `templates/cosine/copies/k=2000` passes with no margin.

| Case | Recall | Release 0.1.0 |
|---|---|---|
| `low-rank-copies/l2/unseen/k=10` | 0.949 ± 0.005 | 0.904 |
| `stale-centroids/l2/footwear/k=50` | 0.949 ± 0.003 | 0.994 |

**Scanned rows.** The rule scans a median of 1.5 times the rows of the best constant `nprobe`; the geometric mean is 1.8, and 28 cases
exceed 2. The median recall at the default target is 0.991. On the 56 cases that release 0.1.0 passes, the rule scans 0.93 times its
rows (geometric mean), and more than it in 21. The greatest excess is under filters and for queries from another distribution:

| Case | Share | Constant `nprobe` | Ratio | Release 0.1.0 |
|---|---|---|---|---|
| `large-taxonomy/l2/unseen/rare-brand/k=10` | 94.5% | 4.3% | 22.0 | 33.1% |
| `recommender/dot/users/not-bestsellers/k=10` | 60.9% | 5.8% | 10.5 | 34.5% |
| `shop/cosine/footwear/not-footwear/k=10` | 58.0% | 5.6% | 10.4 | 56.7% |
| `shop/cosine/footwear/cheap/k=100` | 95.0% | 14.5% | 6.6 | 94.3% |
| `cross-modal/cosine/captions/k=10` | 47.4% | 8.2% | 5.8 | 26.4% |
| `cross-modal/cosine/captions/k=200` | 58.0% | 11.7% | 5.0 | 26.4% |
| `binary-codes/dot/real-valued/k=50` | 90.3% | 19.1% | 4.7 | 136.2% |
| `binary-codes/l2/unseen/k=10` | 42.9% | 10.0% | 4.3 | 29.6% |

The first of these compares only 1,065 matching rows, but evaluates the filter in 945 of 1,000 lists.

**Limits.** Training differs between runs. Release 0.1.0 ran twice, because the first run bounded the constant `nprobe` by the wrong
model under mixed fingerprints. That run passed 55 cases, and `low-rank-copies/l2/unseen/k=10` had 0.870 in it; the table has the second.
Background jobs are not awaited: `sorted-upserts` and `reembedded` can be measured before or during a retraining, as their list counts show.

## A miss outside the set

A review of the drift tests found a larger miss on `82b4fc1`. A collection has 20,000 rows of `generate_clustered` in 128 dimensions,
receives rows of `generate_drifted`, and is retrained. The table has recall@50 of 1,000 drifted queries, one figure per run.
Queries like the old rows have at least 0.966 in these runs.

| Metric | Drifted rows, relative to the old | Release 0.1.0 | Probe rule |
|---|---|---|---|
| `cosine` | 4% | 0.989 | 0.965 |
| `cosine` | 10% | 0.997 | **0.918** |
| `cosine` | 20% | 0.989, 0.992 | **0.931**, **0.935**, **0.936** |
| `l2` | 10% | 0.988 | 0.971 |
| `dot` | 10% | 0.992 | 0.972 |

Like `stale-centroids/l2/footwear`, these queries are a minority of the distribution that the margin is calibrated on.

## All cases with the probe rule

| Case | Recall | Scanned rows | Share | nprobe | Constant nprobe | Its share |
| --- | --- | --- | --- | --- | --- | --- |
| locations/l2/unseen/k=1 | 1.000 ± 0.000 | 645 | 0.6% | 1.2 | 1 of 316 | 0.5% |
| locations/l2/unseen/k=100 | 0.990 ± 0.001 | 884 | 0.9% | 1.7 | 2 of 316 | 0.9% |
| locations/l2/uniform/k=10 | 0.961 ± 0.004 | 395 | 0.4% | 1.5 | 2 of 316 | 0.5% |
| locations/l2/unseen/top-brand/k=10 | 0.990 ± 0.001 | 99 | 0.9% | 1.6 | 2 of 316 | 0.9% |
| manifold/l2/unseen/k=5 | 0.991 ± 0.001 | 2,129 | 2.1% | 6.8 | 3 of 316 | 1.0% |
| manifold/l2/unseen/k=2000 | 0.998 ± 0.000 | 40,891 | 40.9% | 133.2 | 47 of 316 | 14.9% |
| hashed-terms/cosine/unseen/k=10 | 0.978 ± 0.002 | 5,411 | 10.8% | 24.5 | 11 of 224 | 5.1% |
| hashed-terms/cosine/short/k=10 | 0.972 ± 0.002 | 16,128 | 32.3% | 75.1 | 26 of 224 | 11.9% |
| hashed-terms/dot/short/k=100 | 0.999 ± 0.000 | 31,328 | 62.7% | 141.4 | 38 of 224 | 17.1% |
| binary-codes/l2/unseen/k=10 | 0.998 ± 0.000 | 42,856 | 42.9% | 129.2 | 30 of 316 | 10.0% |
| binary-codes/dot/real-valued/k=50 | 0.998 ± 0.000 | 90,327 | 90.3% | 285.7 | 60 of 316 | 19.1% |
| event-counts/l2/unseen/k=10 | 0.980 ± 0.002 | 4,217 | 4.2% | 10.3 | 9 of 316 | 3.9% |
| event-counts/l2/unseen/k=500 | 0.985 ± 0.001 | 11,940 | 11.9% | 30.0 | 23 of 316 | 9.6% |
| heavy-tails/l2/unseen/k=1 | 0.988 ± 0.003 | 2,848 | 2.8% | 6.5 | 5 of 316 | 2.4% |
| heavy-tails/l2/unseen/k=50 | 0.970 ± 0.002 | 4,021 | 4.0% | 9.2 | 8 of 316 | 3.8% |
| heavy-tails/cosine/unseen/k=10 | 0.982 ± 0.002 | 4,649 | 4.6% | 11.3 | 6 of 316 | 3.2% |
| low-rank-copies/l2/unseen/k=10 | **0.949 ± 0.005** | 4,203 | 4.2% | 17.4 | 13 of 316 | 4.2% |
| low-rank-copies/l2/unseen/k=100 | 0.960 ± 0.003 | 5,939 | 5.9% | 23.4 | 18 of 316 | 6.0% |
| low-rank-copies/l2/copies/k=10 | 0.997 ± 0.001 | 1,746 | 1.7% | 4.6 | 3 of 316 | 1.3% |
| low-rank-copies/l2/copies/k=1000 | 0.979 ± 0.001 | 6,503 | 6.5% | 19.5 | 17 of 316 | 6.5% |
| templates/cosine/unseen/k=10 | 0.967 ± 0.002 | 15,350 | 15.4% | 63.0 | 44 of 316 | 12.0% |
| templates/cosine/copies/k=20 | 1.000 ± 0.000 | 1,005 | 1.0% | 1.9 | 2 of 316 | 1.0% |
| templates/cosine/copies/k=2000 | 0.950 ± 0.002 | 13,800 | 13.8% | 49.4 | 45 of 316 | 12.6% |
| cross-modal/cosine/captions/k=10 | 0.998 ± 0.000 | 32,260 | 47.4% | 126.5 | 20 of 261 | 8.2% |
| cross-modal/cosine/captions/k=200 | 0.999 ± 0.000 | 39,411 | 58.0% | 155.0 | 29 of 261 | 11.7% |
| cross-modal/cosine/text-model/k=10 | 0.998 ± 0.000 | 46,692 | 68.7% | 183.5 | 71 of 261 | 27.4% |
| recommender/dot/users/k=10 | 0.978 ± 0.002 | 31,384 | 31.4% | 108.0 | 59 of 316 | 18.5% |
| recommender/dot/users/k=500 | 0.996 ± 0.000 | 57,537 | 57.5% | 188.7 | 86 of 316 | 27.2% |
| recommender/dot/new-users/k=50 | 0.993 ± 0.000 | 85,196 | 85.2% | 280.9 | 181 of 316 | 54.5% |
| recommender/dot/users/not-bestsellers/k=10 | 0.999 ± 0.000 | 39,398 | 60.9% | 204.1 | 25 of 316 | 5.8% |
| unit-text/dot/scaled/k=1 | 0.992 ± 0.003 | 26,242 | 26.2% | 84.1 | 38 of 316 | 12.1% |
| unit-text/dot/scaled/k=100 | 0.991 ± 0.000 | 48,762 | 48.8% | 154.1 | 64 of 316 | 20.4% |
| unit-text/dot/analogies/k=10 | 0.996 ± 0.001 | 54,898 | 54.9% | 174.2 | 51 of 316 | 16.2% |
| shop/cosine/unseen/expensive/k=10 | 0.999 ± 0.000 | 1,011 | 77.9% | 182.7 | 200 of 261 | 64.6% |
| shop/cosine/footwear/cheap/k=100 | 0.999 ± 0.000 | 17,327 | 95.0% | 251.6 | 116 of 261 | 14.5% |
| shop/cosine/unseen/price-band/k=20 | 0.999 ± 0.000 | 1,085 | 62.8% | 158.4 | 47 of 261 | 17.6% |
| shop/cosine/footwear/not-footwear/k=10 | 0.998 ± 0.001 | 27,635 | 58.0% | 174.4 | 67 of 261 | 5.6% |
| shop/cosine/unseen/bags-or-cheap/k=50 | 0.997 ± 0.000 | 4,467 | 42.5% | 109.0 | 70 of 261 | 22.7% |
| shop/cosine/unseen/discount-footwear/k=1 | 1.000 ± 0.000 | 1,531 | 72.5% | 179.2 | 179 of 261 | 51.7% |
| shop/cosine/unseen/rare-brand/k=10 | 1.000 ± 0.000 | 71 | 100.0% | 261.0 | 84 of 261 | 33.6% |
| shop/cosine/unseen/in-stock/k=10 | 0.996 ± 0.001 | 4,720 | 7.2% | 18.5 | 9 of 261 | 3.6% |
| shop/cosine/unseen/not-badly-rated/k=5000 | 0.999 ± 0.000 | 19,295 | 59.4% | 156.9 | 93 of 261 | 35.6% |
| multilingual/dot/unseen/second-language/k=10 | 0.998 ± 0.000 | 11,781 | 93.0% | 303.7 | 235 of 316 | 56.3% |
| multilingual/dot/unseen/other-languages/k=10 | 0.998 ± 0.000 | 69,586 | 92.3% | 297.1 | 210 of 316 | 55.8% |
| multilingual/dot/unseen/rare-languages/k=100 | 0.999 ± 0.000 | 1,706 | 100.0% | 315.8 | 289 of 316 | 87.2% |
| news/cosine/latest/k=10 | 0.986 ± 0.001 | 5,421 | 5.4% | 5.2 | 5 of 245 | 4.7% |
| news/cosine/latest/k=200 | 0.988 ± 0.001 | 6,687 | 6.7% | 8.2 | 6 of 245 | 5.3% |
| news/cosine/future/k=10 | 0.991 ± 0.001 | 5,576 | 5.6% | 6.2 | 5 of 245 | 4.6% |
| news/cosine/earliest/last-10-days/k=10 | 0.995 ± 0.001 | 2,943 | 58.0% | 149.2 | 68 of 245 | 27.5% |
| sorted-upserts/l2/unseen/k=10 | 0.979 ± 0.002 | 19,365 | 28.5% | 9.0 | 7 of 158 | 28.1% |
| sorted-upserts/l2/footwear/k=100 | 0.982 ± 0.001 | 23,033 | 33.9% | 5.1 | 4 of 158 | 32.5% |
| reembedded/cosine/old-model/k=10 | 0.968 ± 0.002 | 15,180 | 25.3% | 49.5 | 26 of 173 | 10.9% |
| reembedded/cosine/new-model/k=10 | 0.997 ± 0.001 | 22,326 | 37.2% | 91.0 | 28 of 245 | 12.0% |
| mass-delete/cosine/unseen/k=10 | 0.970 ± 0.002 | 2,575 | 26.1% | 82.0 | 63 of 316 | 20.5% |
| mass-delete/cosine/unseen/k=1000 | 0.981 ± 0.000 | 7,544 | 76.4% | 240.8 | 202 of 316 | 64.7% |
| footwear-left/l2/unseen/k=10 | 0.975 ± 0.003 | 26,954 | 132.3% | 127.3 | 182 of 261 | 57.3% |
| sampled-centroids/cosine/unseen/k=10 | 0.983 ± 0.002 | 38,939 | 38.9% | 416.4 | 147 of 1024 | 16.8% |
| stale-centroids/l2/unseen/k=10 | 0.969 ± 0.002 | 11,846 | 17.4% | 66.8 | 28 of 1024 | 13.2% |
| stale-centroids/l2/footwear/k=50 | **0.949 ± 0.003** | 14,356 | 21.1% | 25.4 | 17 of 1024 | 18.9% |
| mixed-fingerprints/l2/unseen/k=10 | 0.990 ± 0.001 | 33,147 | 48.7% | 108.7 | 29 of 2000 | 25.4% |
| mixed-fingerprints/l2/footwear/k=100 | 0.983 ± 0.001 | 45,923 | 67.5% | 221.4 | 101 of 2000 | 57.8% |
| mixed-fingerprints/l2/unseen/expensive/k=10 | 0.998 ± 0.001 | 1,237 | 95.3% | 1876.5 | 860 of 2000 | 54.2% |
| small-text/cosine/unseen/k=1 | 0.981 ± 0.004 | 1,132 | 37.7% | 20.2 | 17 of 55 | 32.3% |
| small-text/cosine/unseen/k=1000 | 0.984 ± 0.000 | 2,713 | 90.4% | 49.2 | 45 of 55 | 82.8% |
| small-text/cosine/unseen/small-brands/k=10 | 0.989 ± 0.001 | 784 | 66.8% | 36.2 | 23 of 55 | 43.2% |
| small-recommender/dot/users/k=10 | 0.986 ± 0.001 | 1,208 | 40.3% | 22.8 | 15 of 55 | 27.2% |
| large-taxonomy/l2/unseen/k=1 | 1.000 ± 0.000 | 4,698 | 0.5% | 4.4 | 2 of 1000 | 0.2% |
| large-taxonomy/l2/unseen/k=100 | 0.987 ± 0.001 | 6,402 | 0.6% | 6.0 | 4 of 1000 | 0.4% |
| large-taxonomy/l2/unseen/k=10000 | 0.984 ± 0.002 | 54,183 | 5.4% | 53.6 | 38 of 1000 | 3.9% |
| large-taxonomy/l2/unseen/rare-brand/k=10 | 1.000 ± 0.000 | 1,065 | 94.5% | 944.8 | 41 of 1000 | 4.3% |
| large-taxonomy/l2/unseen/small-departments/k=10 | 0.998 ± 0.001 | 81,383 | 81.6% | 807.9 | 286 of 1000 | 27.4% |
| shop-target-0.99/l2/unseen/k=10 | 0.998 ± 0.000 | 6,233 | 9.2% | 23.6 | 19 of 261 | 7.5% |
| shop-target-0.99/l2/unseen/cheap/k=100 | 1.000 ± 0.000 | 10,356 | 56.8% | 138.0 | 116 of 261 | 42.9% |
| text-target-0.99/cosine/unseen/k=10 | 0.997 ± 0.001 | 48,147 | 48.1% | 152.1 | 128 of 316 | 41.6% |
| text-target-0.8/cosine/unseen/k=10 | 0.863 ± 0.005 | 5,734 | 5.7% | 18.0 | 8 of 316 | 2.6% |

## All cases on release 0.1.0

| Case | Recall | Scanned rows | Share | nprobe | Constant nprobe | Its share |
| --- | --- | --- | --- | --- | --- | --- |
| locations/l2/unseen/k=1 | 0.999 ± 0.001 | 937 | 0.9% | 2.0 | 1 of 316 | 0.5% |
| locations/l2/unseen/k=100 | 0.979 ± 0.002 | 937 | 0.9% | 2.0 | 2 of 316 | 0.9% |
| locations/l2/uniform/k=10 | 0.977 ± 0.003 | 726 | 0.7% | 2.4 | 2 of 316 | 0.6% |
| locations/l2/unseen/top-brand/k=10 | 1.000 ± 0.000 | 429 | 3.7% | 9.9 | 2 of 316 | 0.9% |
| manifold/l2/unseen/k=5 | 0.993 ± 0.002 | 1,728 | 1.7% | 5.0 | 3 of 316 | 1.0% |
| manifold/l2/unseen/k=2000 | **0.834 ± 0.010** | 7,771 | 7.8% | 18.4 | 47 of 316 | 15.0% |
| hashed-terms/cosine/unseen/k=10 | 0.985 ± 0.002 | 4,508 | 9.0% | 20.0 | 11 of 224 | 5.0% |
| hashed-terms/cosine/short/k=10 | 0.962 ± 0.003 | 7,720 | 15.4% | 30.6 | 28 of 224 | 12.6% |
| hashed-terms/dot/short/k=100 | 0.971 ± 0.002 | 12,367 | 24.7% | 50.7 | 36 of 224 | 16.2% |
| binary-codes/l2/unseen/k=10 | 0.991 ± 0.001 | 29,605 | 29.6% | 90.7 | 34 of 316 | 11.0% |
| binary-codes/dot/real-valued/k=50 | 0.999 ± 0.000 | 136,156 | 136.2% | 316.0 | 61 of 316 | 19.3% |
| event-counts/l2/unseen/k=10 | 0.988 ± 0.001 | 7,447 | 7.4% | 18.3 | 9 of 316 | 3.7% |
| event-counts/l2/unseen/k=500 | **0.924 ± 0.003** | 7,447 | 7.4% | 18.3 | 23 of 316 | 9.4% |
| heavy-tails/l2/unseen/k=1 | 0.992 ± 0.003 | 5,211 | 5.2% | 11.3 | 4 of 316 | 1.9% |
| heavy-tails/l2/unseen/k=50 | 0.970 ± 0.003 | 5,211 | 5.2% | 11.3 | 8 of 316 | 3.7% |
| heavy-tails/cosine/unseen/k=10 | 0.980 ± 0.003 | 5,924 | 5.9% | 11.5 | 5 of 316 | 2.7% |
| low-rank-copies/l2/unseen/k=10 | **0.904 ± 0.007** | 3,123 | 3.1% | 9.4 | 13 of 316 | 4.2% |
| low-rank-copies/l2/unseen/k=100 | **0.863 ± 0.006** | 3,123 | 3.1% | 9.4 | 17 of 316 | 5.6% |
| low-rank-copies/l2/copies/k=10 | 0.994 ± 0.002 | 3,363 | 3.4% | 8.2 | 3 of 316 | 1.4% |
| low-rank-copies/l2/copies/k=1000 | **0.876 ± 0.006** | 3,376 | 3.4% | 8.3 | 18 of 316 | 6.8% |
| templates/cosine/unseen/k=10 | 0.951 ± 0.003 | 10,933 | 10.9% | 39.8 | 40 of 316 | 10.8% |
| templates/cosine/copies/k=20 | 1.000 ± 0.000 | 10,865 | 10.9% | 38.0 | 2 of 316 | 1.0% |
| templates/cosine/copies/k=2000 | **0.939 ± 0.003** | 10,873 | 10.9% | 38.0 | 49 of 316 | 14.0% |
| cross-modal/cosine/captions/k=10 | 0.992 ± 0.001 | 17,919 | 26.4% | 52.0 | 22 of 261 | 8.8% |
| cross-modal/cosine/captions/k=200 | 0.984 ± 0.001 | 17,919 | 26.4% | 52.0 | 31 of 261 | 12.3% |
| cross-modal/cosine/text-model/k=10 | **0.926 ± 0.003** | 17,835 | 26.2% | 52.0 | 74 of 261 | 28.7% |
| recommender/dot/users/k=10 | **0.945 ± 0.003** | 18,684 | 18.7% | 59.1 | 64 of 316 | 19.9% |
| recommender/dot/users/k=500 | **0.916 ± 0.001** | 18,684 | 18.7% | 59.1 | 83 of 316 | 26.0% |
| recommender/dot/new-users/k=50 | 0.985 ± 0.001 | 80,171 | 80.2% | 220.0 | 170 of 316 | 50.3% |
| recommender/dot/users/not-bestsellers/k=10 | 0.998 ± 0.000 | 22,322 | 34.5% | 112.8 | 26 of 316 | 5.9% |
| unit-text/dot/scaled/k=1 | 0.989 ± 0.003 | 23,938 | 23.9% | 75.1 | 34 of 316 | 10.8% |
| unit-text/dot/scaled/k=100 | 0.961 ± 0.001 | 23,938 | 23.9% | 75.1 | 69 of 316 | 21.9% |
| unit-text/dot/analogies/k=10 | 0.981 ± 0.002 | 36,455 | 36.5% | 104.6 | 48 of 316 | 15.2% |
| shop/cosine/unseen/expensive/k=10 | 1.000 ± 0.000 | 1,226 | 94.5% | 204.6 | 205 of 261 | 68.3% |
| shop/cosine/footwear/cheap/k=100 | 0.997 ± 0.001 | 17,212 | 94.3% | 249.8 | 115 of 261 | 13.7% |
| shop/cosine/unseen/price-band/k=20 | 0.999 ± 0.000 | 1,345 | 77.9% | 192.2 | 44 of 261 | 16.5% |
| shop/cosine/footwear/not-footwear/k=10 | 0.995 ± 0.001 | 26,979 | 56.7% | 174.4 | 73 of 261 | 6.9% |
| shop/cosine/unseen/bags-or-cheap/k=50 | 0.994 ± 0.001 | 4,608 | 43.9% | 111.5 | 67 of 261 | 21.5% |
| shop/cosine/unseen/discount-footwear/k=1 | 1.000 ± 0.000 | 1,942 | 91.9% | 200.2 | 183 of 261 | 54.3% |
| shop/cosine/unseen/rare-brand/k=10 | 1.000 ± 0.000 | 71 | 100.0% | 261.0 | 84 of 261 | 34.5% |
| shop/cosine/unseen/in-stock/k=10 | 0.996 ± 0.001 | 6,825 | 10.3% | 26.2 | 9 of 261 | 3.6% |
| shop/cosine/unseen/not-badly-rated/k=5000 | 0.974 ± 0.004 | 13,011 | 40.1% | 104.0 | 88 of 261 | 34.1% |
| multilingual/dot/unseen/second-language/k=10 | 0.999 ± 0.000 | 12,671 | 100.0% | 316.0 | 223 of 316 | 50.4% |
| multilingual/dot/unseen/other-languages/k=10 | 0.999 ± 0.000 | 75,357 | 100.0% | 316.0 | 205 of 316 | 53.4% |
| multilingual/dot/unseen/rare-languages/k=100 | 0.999 ± 0.000 | 1,706 | 100.0% | 316.0 | 289 of 316 | 85.4% |
| news/cosine/latest/k=10 | 0.988 ± 0.002 | 7,233 | 7.2% | 9.8 | 5 of 245 | 4.5% |
| news/cosine/latest/k=200 | 0.975 ± 0.002 | 7,233 | 7.2% | 9.8 | 6 of 245 | 5.1% |
| news/cosine/future/k=10 | 0.988 ± 0.002 | 8,353 | 8.4% | 11.4 | 5 of 245 | 4.5% |
| news/cosine/earliest/last-10-days/k=10 | 0.989 ± 0.002 | 3,081 | 60.7% | 144.9 | 72 of 245 | 29.4% |
| sorted-upserts/l2/unseen/k=10 | 0.983 ± 0.002 | 20,278 | 29.8% | 16.2 | 8 of 148 | 14.8% |
| sorted-upserts/l2/footwear/k=100 | 0.999 ± 0.000 | 12,976 | 19.1% | 49.2 | 13 of 261 | 5.1% |
| reembedded/cosine/old-model/k=10 | 0.995 ± 0.001 | 33,765 | 56.3% | 101.0 | 27 of 173 | 11.4% |
| reembedded/cosine/new-model/k=10 | 0.998 ± 0.000 | 25,170 | 42.0% | 101.5 | 27 of 245 | 11.4% |
| mass-delete/cosine/unseen/k=10 | 0.980 ± 0.001 | 3,687 | 37.3% | 114.6 | 68 of 316 | 22.2% |
| mass-delete/cosine/unseen/k=1000 | **0.838 ± 0.002** | 3,698 | 37.4% | 114.8 | 204 of 316 | 65.5% |
| footwear-left/l2/unseen/k=10 | **0.801 ± 0.011** | 27,157 | 133.3% | 99.1 | 182 of 261 | 58.2% |
| sampled-centroids/cosine/unseen/k=10 | 0.973 ± 0.002 | 25,670 | 25.7% | 229.4 | 148 of 1024 | 17.0% |
| stale-centroids/l2/unseen/k=10 | 0.984 ± 0.002 | 13,206 | 19.4% | 53.2 | 28 of 1024 | 13.2% |
| stale-centroids/l2/footwear/k=50 | 0.994 ± 0.001 | 21,781 | 32.0% | 54.5 | 17 of 1024 | 18.9% |
| mixed-fingerprints/l2/unseen/k=10 | 0.983 ± 0.002 | 36,286 | 53.4% | 75.5 | 29 of 2000 | 25.6% |
| mixed-fingerprints/l2/footwear/k=100 | **0.908 ± 0.004** | 43,038 | 63.3% | 99.4 | 99 of 2000 | 57.8% |
| mixed-fingerprints/l2/unseen/expensive/k=10 | 0.999 ± 0.000 | 1,298 | 100.0% | 2000.0 | 917 of 2000 | 56.9% |
| small-text/cosine/unseen/k=1 | 0.984 ± 0.004 | 1,689 | 56.3% | 29.6 | 17 of 55 | 32.2% |
| small-text/cosine/unseen/k=1000 | **0.800 ± 0.002** | 1,677 | 55.9% | 29.5 | 47 of 55 | 85.9% |
| small-text/cosine/unseen/small-brands/k=10 | 1.000 ± 0.000 | 1,174 | 100.0% | 55.0 | 23 of 55 | 42.8% |
| small-recommender/dot/users/k=10 | 0.968 ± 0.002 | 1,005 | 33.5% | 18.1 | 16 of 55 | 29.5% |
| large-taxonomy/l2/unseen/k=1 | 0.997 ± 0.002 | 5,524 | 0.6% | 5.1 | 3 of 1000 | 0.3% |
| large-taxonomy/l2/unseen/k=100 | 0.977 ± 0.002 | 5,524 | 0.6% | 5.1 | 4 of 1000 | 0.4% |
| large-taxonomy/l2/unseen/k=10000 | **0.862 ± 0.015** | 26,123 | 2.6% | 20.0 | 38 of 1000 | 3.8% |
| large-taxonomy/l2/unseen/rare-brand/k=10 | 1.000 ± 0.000 | 373 | 33.1% | 320.0 | 40 of 1000 | 4.1% |
| large-taxonomy/l2/unseen/small-departments/k=10 | **0.918 ± 0.006** | 31,877 | 32.0% | 319.9 | 293 of 1000 | 28.2% |

## After the correction, no longer held out

The miss outside the set led to [a correction](probe-rule.md#mistakes-on-the-way) for estimates that rest on few lists, and to a higher least margin in small
collections. Those drifted queries then had 0.974 to 0.990. The set ran again with 500 queries per case on `7e3ed3e` and on `54217a7`, and all 75 cases passed both
times. The price is more rows: a median of 1.9 times the constant's. This is the run on `54217a7`:

| Case | Recall | Scanned rows | Share | nprobe | Constant nprobe | Its share |
| --- | --- | --- | --- | --- | --- | --- |
| locations/l2/unseen/k=1 | 1.000 ± 0.000 | 767 | 0.8% | 1.5 | 1 of 316 | 0.5% |
| locations/l2/unseen/k=100 | 0.999 ± 0.000 | 1,334 | 1.3% | 2.8 | 2 of 316 | 1.0% |
| locations/l2/uniform/k=10 | 0.996 ± 0.002 | 572 | 0.6% | 2.2 | 2 of 316 | 0.5% |
| locations/l2/unseen/top-brand/k=10 | 0.999 ± 0.001 | 137 | 1.2% | 2.4 | 2 of 316 | 1.0% |
| manifold/l2/unseen/k=5 | 0.994 ± 0.002 | 1,816 | 1.8% | 5.8 | 3 of 316 | 1.0% |
| manifold/l2/unseen/k=2000 | 0.985 ± 0.001 | 26,242 | 26.2% | 85.5 | 55 of 316 | 17.1% |
| hashed-terms/cosine/unseen/k=10 | 0.999 ± 0.000 | 7,655 | 15.3% | 35.6 | 11 of 224 | 5.0% |
| hashed-terms/cosine/short/k=10 | 0.994 ± 0.001 | 25,087 | 50.2% | 117.2 | 31 of 224 | 13.8% |
| hashed-terms/dot/short/k=100 | 0.999 ± 0.000 | 32,417 | 64.8% | 147.0 | 36 of 224 | 16.3% |
| binary-codes/l2/unseen/k=10 | 1.000 ± 0.000 | 68,001 | 68.0% | 211.9 | 29 of 316 | 9.4% |
| binary-codes/dot/real-valued/k=50 | 0.998 ± 0.000 | 90,775 | 90.8% | 287.7 | 61 of 316 | 19.3% |
| event-counts/l2/unseen/k=10 | 0.994 ± 0.001 | 7,152 | 7.2% | 17.8 | 8 of 316 | 3.4% |
| event-counts/l2/unseen/k=500 | 0.996 ± 0.000 | 18,191 | 18.2% | 48.0 | 26 of 316 | 10.6% |
| heavy-tails/l2/unseen/k=1 | 0.996 ± 0.003 | 4,473 | 4.5% | 10.4 | 4 of 316 | 1.9% |
| heavy-tails/l2/unseen/k=50 | 0.987 ± 0.002 | 6,470 | 6.5% | 15.4 | 8 of 316 | 3.7% |
| heavy-tails/cosine/unseen/k=10 | 0.995 ± 0.002 | 6,571 | 6.6% | 15.4 | 6 of 316 | 3.3% |
| low-rank-copies/l2/unseen/k=10 | 0.961 ± 0.007 | 4,012 | 4.0% | 17.0 | 13 of 316 | 4.4% |
| low-rank-copies/l2/unseen/k=100 | 0.962 ± 0.003 | 5,447 | 5.4% | 21.5 | 17 of 316 | 5.8% |
| low-rank-copies/l2/copies/k=10 | 0.997 ± 0.001 | 2,119 | 2.1% | 5.2 | 3 of 316 | 1.3% |
| low-rank-copies/l2/copies/k=1000 | 0.976 ± 0.002 | 6,820 | 6.8% | 19.7 | 17 of 316 | 6.9% |
| templates/cosine/unseen/k=10 | 0.992 ± 0.001 | 27,170 | 27.2% | 108.6 | 41 of 316 | 11.1% |
| templates/cosine/copies/k=20 | 1.000 ± 0.000 | 1,010 | 1.0% | 1.9 | 2 of 316 | 1.0% |
| templates/cosine/copies/k=2000 | 0.972 ± 0.002 | 22,394 | 22.4% | 82.2 | 49 of 316 | 13.9% |
| cross-modal/cosine/captions/k=10 | 1.000 ± 0.000 | 34,770 | 51.1% | 137.2 | 20 of 261 | 8.1% |
| cross-modal/cosine/captions/k=200 | 0.999 ± 0.000 | 46,214 | 68.0% | 183.1 | 29 of 261 | 11.6% |
| cross-modal/cosine/text-model/k=10 | 0.999 ± 0.001 | 49,192 | 72.3% | 193.0 | 74 of 261 | 28.6% |
| recommender/dot/users/k=10 | 0.986 ± 0.002 | 37,598 | 37.6% | 127.3 | 63 of 316 | 19.9% |
| recommender/dot/users/k=500 | 0.996 ± 0.000 | 57,965 | 58.0% | 189.2 | 86 of 316 | 27.3% |
| recommender/dot/new-users/k=50 | 0.993 ± 0.001 | 84,959 | 85.0% | 279.2 | 180 of 316 | 54.7% |
| recommender/dot/users/not-bestsellers/k=10 | 0.997 ± 0.001 | 40,506 | 62.6% | 208.0 | 24 of 316 | 5.7% |
| unit-text/dot/scaled/k=1 | 0.998 ± 0.002 | 39,889 | 39.9% | 128.4 | 35 of 316 | 11.0% |
| unit-text/dot/scaled/k=100 | 0.992 ± 0.000 | 48,910 | 48.9% | 155.8 | 65 of 316 | 20.5% |
| unit-text/dot/analogies/k=10 | 0.998 ± 0.001 | 60,915 | 60.9% | 193.9 | 52 of 316 | 16.4% |
| shop/cosine/unseen/expensive/k=10 | 1.000 ± 0.000 | 1,093 | 84.2% | 192.0 | 207 of 261 | 69.5% |
| shop/cosine/footwear/cheap/k=100 | 0.999 ± 0.000 | 17,590 | 96.4% | 254.6 | 116 of 261 | 14.5% |
| shop/cosine/unseen/price-band/k=20 | 0.999 ± 0.000 | 1,405 | 81.4% | 206.8 | 47 of 261 | 17.7% |
| shop/cosine/footwear/not-footwear/k=10 | 0.999 ± 0.000 | 29,232 | 61.4% | 185.3 | 71 of 261 | 6.3% |
| shop/cosine/unseen/bags-or-cheap/k=50 | 0.999 ± 0.000 | 5,537 | 52.7% | 130.8 | 71 of 261 | 23.1% |
| shop/cosine/unseen/discount-footwear/k=1 | 1.000 ± 0.000 | 1,634 | 77.4% | 185.9 | 171 of 261 | 48.9% |
| shop/cosine/unseen/rare-brand/k=10 | 1.000 ± 0.000 | 71 | 100.0% | 261.0 | 84 of 261 | 32.3% |
| shop/cosine/unseen/in-stock/k=10 | 0.999 ± 0.000 | 7,937 | 12.0% | 30.9 | 9 of 261 | 3.6% |
| shop/cosine/unseen/not-badly-rated/k=5000 | 0.999 ± 0.000 | 22,969 | 70.7% | 186.8 | 85 of 261 | 32.8% |
| multilingual/dot/unseen/second-language/k=10 | 0.997 ± 0.001 | 11,861 | 93.6% | 304.5 | 215 of 316 | 47.5% |
| multilingual/dot/unseen/other-languages/k=10 | 0.997 ± 0.001 | 68,513 | 90.9% | 293.7 | 208 of 316 | 55.1% |
| multilingual/dot/unseen/rare-languages/k=100 | 0.999 ± 0.000 | 1,702 | 99.8% | 315.4 | 288 of 316 | 85.7% |
| news/cosine/latest/k=10 | 0.997 ± 0.001 | 6,456 | 6.5% | 8.1 | 3 of 245 | 3.8% |
| news/cosine/latest/k=200 | 0.997 ± 0.000 | 7,929 | 7.9% | 12.5 | 4 of 245 | 4.6% |
| news/cosine/future/k=10 | 0.999 ± 0.001 | 7,280 | 7.3% | 10.9 | 4 of 245 | 4.4% |
| news/cosine/earliest/last-10-days/k=10 | 0.998 ± 0.001 | 3,325 | 65.5% | 169.1 | 70 of 245 | 28.6% |
| sorted-upserts/l2/unseen/k=10 | 0.994 ± 0.001 | 22,929 | 33.7% | 14.9 | 8 of 141 | 29.0% |
| sorted-upserts/l2/footwear/k=100 | 0.999 ± 0.000 | 27,116 | 39.9% | 8.4 | 4 of 141 | 34.4% |
| reembedded/cosine/old-model/k=10 | 0.992 ± 0.002 | 26,559 | 44.3% | 85.0 | 25 of 173 | 10.4% |
| reembedded/cosine/new-model/k=10 | 0.996 ± 0.001 | 22,097 | 36.8% | 90.7 | 31 of 245 | 13.2% |
| mass-delete/cosine/unseen/k=10 | 0.981 ± 0.002 | 3,493 | 35.4% | 110.7 | 60 of 316 | 19.6% |
| mass-delete/cosine/unseen/k=1000 | 0.990 ± 0.000 | 8,206 | 83.1% | 260.1 | 201 of 316 | 64.9% |
| footwear-left/l2/unseen/k=10 | 0.989 ± 0.004 | 34,962 | 171.6% | 134.0 | 187 of 261 | 60.0% |
| sampled-centroids/cosine/unseen/k=10 | 0.991 ± 0.002 | 48,542 | 48.5% | 503.9 | 150 of 1024 | 17.2% |
| stale-centroids/l2/unseen/k=10 | 0.987 ± 0.002 | 13,331 | 19.6% | 75.4 | 28 of 1024 | 13.4% |
| stale-centroids/l2/footwear/k=50 | 0.977 ± 0.002 | 16,357 | 24.1% | 32.0 | 17 of 1024 | 18.9% |
| mixed-fingerprints/l2/unseen/k=10 | 0.997 ± 0.001 | 41,154 | 60.5% | 183.6 | 28 of 2000 | 24.8% |
| mixed-fingerprints/l2/footwear/k=100 | 0.997 ± 0.000 | 50,066 | 73.6% | 325.8 | 97 of 2000 | 57.2% |
| mixed-fingerprints/l2/unseen/expensive/k=10 | 0.999 ± 0.001 | 1,242 | 95.7% | 1883.7 | 864 of 2000 | 54.4% |
| small-text/cosine/unseen/k=1 | 0.990 ± 0.004 | 1,496 | 49.9% | 26.8 | 16 of 55 | 30.4% |
| small-text/cosine/unseen/k=1000 | 0.994 ± 0.000 | 2,853 | 95.1% | 52.1 | 44 of 55 | 80.7% |
| small-text/cosine/unseen/small-brands/k=10 | 0.995 ± 0.001 | 956 | 79.3% | 43.0 | 23 of 55 | 43.9% |
| small-recommender/dot/users/k=10 | 0.987 ± 0.002 | 1,431 | 47.7% | 27.1 | 16 of 55 | 29.6% |
| large-taxonomy/l2/unseen/k=1 | 1.000 ± 0.000 | 6,349 | 0.6% | 6.2 | 3 of 1000 | 0.3% |
| large-taxonomy/l2/unseen/k=100 | 0.996 ± 0.000 | 9,719 | 1.0% | 9.5 | 4 of 1000 | 0.4% |
| large-taxonomy/l2/unseen/k=10000 | 0.984 ± 0.003 | 73,686 | 7.4% | 72.2 | 51 of 1000 | 5.2% |
| large-taxonomy/l2/unseen/rare-brand/k=10 | 1.000 ± 0.000 | 1,058 | 93.9% | 938.9 | 45 of 1000 | 4.6% |
| large-taxonomy/l2/unseen/small-departments/k=10 | 0.998 ± 0.001 | 82,074 | 82.3% | 812.9 | 221 of 1000 | 21.3% |
| shop-target-0.99/l2/unseen/k=10 | 1.000 ± 0.000 | 10,243 | 15.1% | 39.1 | 19 of 261 | 7.6% |
| shop-target-0.99/l2/unseen/cheap/k=100 | 0.999 ± 0.000 | 11,987 | 65.7% | 158.1 | 122 of 261 | 45.2% |
| text-target-0.99/cosine/unseen/k=10 | 0.996 ± 0.001 | 51,991 | 52.0% | 164.1 | 138 of 316 | 44.7% |
| text-target-0.8/cosine/unseen/k=10 | 0.908 ± 0.005 | 6,467 | 6.5% | 19.9 | 7 of 316 | 2.3% |

75 of 75 cases reached their target recall.
