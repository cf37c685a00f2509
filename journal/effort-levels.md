# One effort level per class of search

## Problem

Release 0.3.0 fitted margins on stored rows, added a special case for each failure, and corrected all searches with one miss factor. It failed on new data three times:
[new views of items](bug-search-misses-only-stored-view.md) had recall@1 0.60 to 0.75, [central queries](bug-central-queries-miss-recall.md) 0.78 to 0.92, and
[upserted long rows](bug-long-rows-before-calibration.md) 0.62. Its checks saw only the nearest lists, and averaged all `k` and filters.

[docs/recall.md](../docs/recall.md) describes the result. It supersedes the margins of [probe-rule.md](probe-rule.md) and the policy of [measured-recall.md](measured-recall.md).
All figures are from three nodes with two threads each, on six cores of a loaded machine. A cell has the recall and the share of rows scanned; each is one run.

## Real searches instead of a replay

A replay of the rule on known neighbors is cheaper, but sees neither the codes' loss nor filters, and each new knob would need a model. Calibration and audits now
call one function, `TrialSearcher::TryLevels`, which searches at ascending levels until the miss is negligible. An audit therefore stays valid when the level changes, and the
controller jumps to the right level instead of approaching it. A cutoff or a bound's width is one more field of `Effort`.

Audits never go below the calibrated level. Otherwise a minute of easy queries, such as copies of stored rows, would break the first ordinary ones.

## Rows scanned

| Data | `k` | 0.3.0 | Now |
|---|---|---|---|
| `catalog`, 1M × 128 | 1 | 0.982, 3.2% | 0.971, 2.1% |
| | 10 | 0.969, 3.3% | 0.976, 3.7% |
| | 50 | 0.965, 4.3% | 0.968, 4.3% |
| `embedding`, 200,000 × 768 | 1 | 0.981, 11.6% | 0.972, 9.4% |
| | 10 | 0.969, 14.0% | 0.961, 10.6% |
| | 50 | 0.972, 19.3% | 0.970, 18.4% |
| Gaussian, 20,000 × 16 | 50 | 0.971, 33.9% | 0.966, 32.1% |
| `catalog` with log-normal norms, `dot` | 10 | 0.998, 18.4% | 0.985, 8.9% |
| 10 long rows among 20,000, `dot` | 1 | 0.981, 39.5% | 1.000, 12.7% |
| A deleted category, 60,000 × 12 | 10 | 0.970, 33.6% | 0.978, 33.4% |
| Means of 64 Pareto rows, 320,000 × 32 | 10 | **0.775**, 3.7% | 0.976, 24.9% |
| Means of 9 Gaussian rows, 320,000 × 10 | 100 | **0.923**, 4.2% | 0.989, 8.9% |
| New views, 320,000 × 48, after a minute of audits | 1 | | 0.974, 16.5% |

## Costs

| | 0.3.0 | Now |
|---|---|---|
| CPU time of a calibration, `catalog` 1M × 128 | 25 s | 42 s |
| The same, `embedding` 200,000 × 768 | 23 s | 51 s |
| The same, `catalog` 30,000 × 128 | 2.2 s | 3.8 s |
| Audits at 20 queries/s, of 6 threads, on the first two | | 3.8% and 4.2%; 7 and 3 audits/s |

With new views at ten queries per second, the level rose after 8 s at 360,000 × 64, and the class was audited after 45 s.

## What failed

- **Estimating the audits' CPU time** from their rows: they took 8% and 26% instead of 4%. Exact scans of single queries cost four times the estimate, and hedges
  repeated long scans. Workers now measure their threads' CPU time, and superseded responses count.
- **One late-hit test for all searches.** With the strict one in calibration too, levels fell to 0 and a deleted category got 0.92, while ordinary queries scanned 13 to 30% more.
  With the lenient one, and a greater level once it fired, deleted categories got 0.83 to 0.95. So the test still depends on whether rows may be absent, and calibration omits it.
- **The network for central queries.** Recall stayed at 0.95 to 0.97 up to level 37, and one Gaussian model scanned 63% for 0.966. It was not fitted on such queries.
  The nearest lists behave predictably.
- **One group of central calibration queries.** Means of 128 rows hid those at the region's edge, which got 0.94. The edge and the center are now fitted separately.
- **Central stored rows among the ordinary calibration queries.** One in 512 raised a level from 8 to 12 or more, in a third of the runs.
- **Ranking depth from the previous calibration.** After a raise of the target, trials missed 6.7% where searches missed 4.6%. Later batches now use the count that the earlier ones measured.
- **Calling a query unusual at odds of 2 to 1** flagged up to 30% of ordinary queries, and scanned 12 to 18% more. Even odds flag 1 to 13%.
- **Level 0 for well-separated clusters.** The stored rows miss nothing there, but means of three rows got 0.92 to 0.95. Re-listed items under `dot` got 0.953 at level 1. Such a class starts at level 12 until it is audited.
- **Three further levels for unaudited central queries.** That was too little at level 30, where Gaussian means got 0.959, and too much at 60, where profiles scanned 86% for 0.998.
  They now get half of the way to level 60, and at most twelve; with eight, Pareto means fell to 0.957.
- **Three further levels after removals, at any size.** Under 2,000 writes/s, `embedding` at 3M × 768 then had a recall of 0.985 instead of 0.963 and 2.1 times the rows. With the
  underestimated audits, it sustained a fifth of the rate of 0.3.0. By reading, those levels explain most of the rows, so they now apply only below a million rows; that benchmark was not repeated.
  Without them, deleted categories of 60,000 and 100,000 rows got 0.956 to 0.993.
- **All lists for a calibration of 0.3.0** would overload a large cluster after the upgrade. Its greatest margin becomes one level, of at least 22.

## What remains

- Means of a few rows that lie outside the central region rely on the network's classifier and on audits. They got 0.96 to 0.99.
- Some Gaussian models have no centroid near the center. Central queries then scan 57% of the rows instead of 9%.
- Audits were not measured beyond 154 million components, and their threads starve on a saturated node.
- Calibration repeats a search per level and bucket. On 300,000 Gaussian rows in 8,192 lists and 300 segments, with one scalar thread per node, it took over 300 s against 177 s in 0.3.0, on a loaded machine.
  Such nearly exhaustive collections now use 256 queries and no central ones; that whole import then took under 173 s.
- Means of 64 Pareto rows got 0.951 to 0.998 over twelve trainings, so the central calibration has little reserve there.

## The main job

`scripts/benchmark --dataset embedding --rows 3000000 --mix uniform --duration 15`, alternately on an idle 32-core EPYC with AVX2. No answer was wrong.

| Version | Queries/s per core | CPU per query, ms | Rows scanned | Recall |
|---|---|---|---|---|
| 0.3.0 | 79, 78, 100 | 6.0, 5.8, 6.4 | 232,000 to 241,000 | 0.961 to 0.964 |
| `caa7530`, with estimated audit costs and further levels under writes | 14, 15, 19 | 34.5, 31.8, 26.6 | 496,000 to 539,000 | 0.982 to 0.985 |

Every earlier measurement of the levels had no writes and at most 200,000 rows of this dimension, so none showed this. After the two changes,
one run each at 1.2M rows, 300 queries/s and 2,000 writes/s, side by side on a busy machine:

| Version | Rows scanned | Recall | Busy cores | p99, ms | Worst 5 s, ms |
|---|---|---|---|---|---|
| 0.3.0 | 137,171 | 0.965 | 2.1 | 26.2 | 36.8 |
| `755ec83` | 110,284 | 0.960 | 2.6 | 40.8 | 129.2 |

The half core fits the audits' budget. The worst window was the last one, and its cause is not established. A suspect is the background
calibration, which scans all lists on the query threads.

`scripts/benchmark --mix uniform --duration 15` (`catalog`, 10M × 128) shows the further levels alone. `bab6009`, which had the measured audit costs, sustained
299, 304 and 356 queries/s per core against 442, 516 and 464 in 0.3.0. It scanned 389,000 to 445,000 rows against 233,000 to 239,000, at a recall of 0.976 to 0.988.
