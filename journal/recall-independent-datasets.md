# Recall on independent datasets: the first run

An independent model-run test wrote seven datasets before reading the fixes of recall, their tests or their reproductions. In their first run, on `449e77f`,
all 55 cases reached the default target of 0.95. The lowest recall was 0.9766, and the greatest standard error 0.0020.

## Method

`PYTHONPATH=tests python bench/measure_independent_recall.py --jobs 7` imports the datasets of `bench/independent_datasets.py` (seed 21)
into three real nodes with default collection settings. It compares default searches with its own float64 brute force, using 4,000, 3,000, 1,500,
1,000 and 800 unseen queries for k = 1, 3, 10, 30 and 100. A share is that of the live, matching rows that a search scans.

| Dataset | Rows | Dimension | Metric | Content |
|---|---|---|---|---|
| edited-copies | 70,000 | 256 | `l2` | Near duplicates with sparse edits |
| video-frames | 60,000 | 384 | `cosine` | Near duplicates that differ outside the principal axes |
| paired-manifold | 80,000 | 64 | `l2` | Pairs of rows on a curved manifold |
| sponsored-rows | 80,000 | 96 | `dot` | 60 boosted rows |
| recommendations | 300,000 | 48 | `dot` | Log-normal norms |
| large-takedown | 320,000 | 64 | `cosine` | Queries of 5 of 60 categories, which are filtered out, then deleted, then compacted |
| separated-takedown | 60,000 | 64 | `l2` | The same, with distant categories |

## Results

The last two columns are a later run of release `0695b4c`. Its misses are bold.

| Case | k | Recall | Standard error | Share | Recall of `0695b4c` | Its share |
|---|---|---|---|---|---|---|
| edited-copies/imported | 1 | 0.9998 | 0.0002 | 3.1% | 0.9995 | 3.2% |
| edited-copies/imported | 3 | 0.9996 | 0.0003 | 3.3% | 0.9994 | 3.5% |
| edited-copies/imported | 10 | 0.9995 | 0.0002 | 3.7% | 0.9995 | 4.0% |
| edited-copies/imported | 30 | 0.9986 | 0.0004 | 4.3% | 0.9987 | 4.7% |
| edited-copies/imported | 100 | 0.9975 | 0.0005 | 5.7% | 0.9986 | 6.3% |
| large-takedown/filtered | 1 | 0.9995 | 0.0004 | 70.2% | 0.9935 | 64.9% |
| large-takedown/filtered | 3 | 0.9997 | 0.0002 | 75.6% | 0.9957 | 69.3% |
| large-takedown/filtered | 10 | 0.9994 | 0.0002 | 75.9% | 0.9929 | 69.0% |
| large-takedown/filtered | 30 | 0.9988 | 0.0002 | 76.6% | 0.9887 | 68.7% |
| large-takedown/filtered | 100 | 0.9979 | 0.0002 | 68.1% | 0.9865 | 58.2% |
| large-takedown/deleted | 1 | 0.9970 | 0.0009 | 47.6% | 0.9550 | 22.8% |
| large-takedown/deleted | 3 | 0.9983 | 0.0005 | 54.6% | 0.9708 | 31.5% |
| large-takedown/deleted | 10 | 0.9955 | 0.0006 | 49.9% | **0.9302** | 26.5% |
| large-takedown/deleted | 30 | 0.9902 | 0.0009 | 47.6% | **0.8929** | 22.7% |
| large-takedown/deleted | 100 | 0.9915 | 0.0006 | 53.0% | **0.8888** | 24.0% |
| large-takedown/compacted | 1 | 0.9965 | 0.0009 | 40.9% | **0.9083** | 14.9% |
| large-takedown/compacted | 3 | 0.9974 | 0.0006 | 45.0% | **0.8846** | 18.4% |
| large-takedown/compacted | 10 | 0.9952 | 0.0006 | 41.5% | **0.8853** | 14.7% |
| large-takedown/compacted | 30 | 0.9908 | 0.0009 | 39.5% | **0.8692** | 12.5% |
| large-takedown/compacted | 100 | 0.9919 | 0.0008 | 42.3% | **0.8688** | 12.6% |
| paired-manifold/imported | 1 | 0.9838 | 0.0020 | 7.9% | 0.9908 | 9.5% |
| paired-manifold/imported | 3 | 0.9831 | 0.0016 | 9.1% | 0.9900 | 11.2% |
| paired-manifold/imported | 10 | 0.9798 | 0.0014 | 10.6% | 0.9843 | 13.1% |
| paired-manifold/imported | 30 | 0.9767 | 0.0011 | 12.5% | 0.9836 | 15.4% |
| paired-manifold/imported | 100 | 0.9782 | 0.0008 | 17.8% | 0.9863 | 21.9% |
| recommendations/imported | 1 | 0.9982 | 0.0007 | 41.9% | 0.9970 | 40.6% |
| recommendations/imported | 3 | 0.9986 | 0.0004 | 49.6% | 0.9980 | 45.4% |
| recommendations/imported | 10 | 0.9985 | 0.0003 | 43.2% | 0.9963 | 40.5% |
| recommendations/imported | 30 | 0.9962 | 0.0004 | 38.3% | 0.9946 | 36.4% |
| recommendations/imported | 100 | 0.9964 | 0.0002 | 44.1% | 0.9957 | 42.5% |
| separated-takedown/filtered | 1 | 1.0000 | 0.0000 | 58.4% | 0.9978 | 56.5% |
| separated-takedown/filtered | 3 | 1.0000 | 0.0000 | 58.9% | 0.9989 | 57.6% |
| separated-takedown/filtered | 10 | 0.9999 | 0.0001 | 56.0% | 0.9993 | 55.1% |
| separated-takedown/filtered | 30 | 0.9996 | 0.0001 | 55.5% | 0.9992 | 54.5% |
| separated-takedown/filtered | 100 | 0.9997 | 0.0001 | 54.7% | 0.9994 | 53.6% |
| separated-takedown/deleted | 1 | 1.0000 | 0.0000 | 63.7% | 0.9978 | 61.3% |
| separated-takedown/deleted | 3 | 1.0000 | 0.0000 | 64.4% | 0.9989 | 62.6% |
| separated-takedown/deleted | 10 | 0.9996 | 0.0002 | 57.3% | 0.9989 | 55.6% |
| separated-takedown/deleted | 30 | 0.9990 | 0.0002 | 53.3% | 0.9989 | 52.4% |
| separated-takedown/deleted | 100 | 0.9993 | 0.0001 | 54.5% | 0.9992 | 53.4% |
| separated-takedown/compacted | 1 | 0.9998 | 0.0002 | 48.5% | 0.9810 | 27.7% |
| separated-takedown/compacted | 3 | 0.9996 | 0.0002 | 49.4% | 0.9819 | 26.8% |
| separated-takedown/compacted | 10 | 0.9996 | 0.0002 | 47.4% | 0.9825 | 24.6% |
| separated-takedown/compacted | 30 | 0.9991 | 0.0002 | 43.8% | 0.9847 | 26.3% |
| separated-takedown/compacted | 100 | 0.9985 | 0.0002 | 40.6% | 0.9792 | 26.1% |
| sponsored-rows/imported | 1 | 0.9875 | 0.0018 | 40.8% | **0.9297** | 15.3% |
| sponsored-rows/imported | 3 | 0.9766 | 0.0019 | 41.5% | 0.9817 | 39.4% |
| sponsored-rows/imported | 10 | 0.9813 | 0.0012 | 28.2% | 0.9809 | 27.7% |
| sponsored-rows/imported | 30 | 0.9875 | 0.0007 | 25.2% | 0.9883 | 24.9% |
| sponsored-rows/imported | 100 | 0.9941 | 0.0003 | 32.5% | 0.9939 | 32.2% |
| video-frames/imported | 1 | 1.0000 | 0.0000 | 1.1% | 1.0000 | 1.2% |
| video-frames/imported | 3 | 1.0000 | 0.0000 | 1.1% | 1.0000 | 1.2% |
| video-frames/imported | 10 | 1.0000 | 0.0000 | 1.2% | 0.9999 | 1.3% |
| video-frames/imported | 30 | 1.0000 | 0.0000 | 1.4% | 1.0000 | 1.6% |
| video-frames/imported | 100 | 1.0000 | 0.0000 | 2.1% | 1.0000 | 2.2% |

`POST /recall` equaled the true recall of the same 100 queries to four decimals in all nine unfiltered cases. So did `measured_recall`,
for single top-100 queries. The runner stops at the first query that yields no sample in 10 seconds, so there are few samples:

| Dataset | Samples | `measured_recall` | True recall |
|---|---|---|---|
| edited-copies | 1 | 1.0000 | 1.0000 |
| large-takedown | 1 | 1.0000 | 1.0000 |
| paired-manifold | 8 | 0.9725 | 0.9725 |
| recommendations | 1 | 1.0000 | 1.0000 |
| separated-takedown | 8 | 0.9988 | 0.9988 |
| sponsored-rows | 4 | 0.9925 | 0.9925 |
| video-frames | 1 | 1.0000 | 1.0000 |

## What this does not show

Only large-takedown and sponsored-rows fail on `0695b4c`. Both near-duplicate datasets pass there too, so this run does not test the fix
of the codes, or that of the reference of `measured_recall`.

After reading the fixes, that test added three datasets that miss the target on `449e77f`:

| Script | Recall |
|---|---|
| `default_search_misses_only_stored_view.py` | 0.77 to 0.79 at k = 1 |
| `one_long_row_hides_later_promotions.py` | 0.85 to 0.87 at k = 10 |
| `filter_drops_margin_of_small_k.py` | 0.91 to 0.93 at k = 5 |

Four further datasets of views, also written after that reading, were stored by `0695b4c` and upgraded. One of them stresses the codes:
its recall@10 over all lists rose from 0.863 to 1.000, and that of default searches from 0.830 to 0.974.

The last two are fixed, and the first is among the known issues.
