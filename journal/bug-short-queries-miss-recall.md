# Default `l2` searches missed `target_recall` if the queries were shorter than the rows

**Finder.** An independent model-run test of the recall fixes. Release `0695b4c` has the bug too.

**How it showed.** 30,000 clustered rows of 64 components with Pareto norms (shape 2.5), without a filter or delete. Queries with a
quarter of the rows' norms had a recall@10 of 0.70 to 0.95, depending on the training. At a tenth, recall@1 fell as low as 0.17.

**Cause.** The neighbors of a short query are the shortest rows of many lists. A list's centroid and radius do not show them, so the
network underestimates the later lists. The check of the hits (docs/recall.md, step 5) would have noticed. But without absent rows it tolerates
40% of the hits in the last half of the rows, since calibration allows for that. Calibration uses stored rows, and few of them are short.

**Fix.** Under `l2`, a query is short if it has less than half the norm of its nearest list's rows, which is computed from the centroid's norm
and the list's radius. For such a query, the lists double while their last half, by rows or by number, holds more than the permitted miss.
The decision still depends only on the snapshot and the request. No format or message changed.

**Test.** `ProbeRuleTest.ScansMoreListsIfAShortQueryHasHitsInTheLastList`. The reproduction passed in 16 of 16 trainings, with a recall@10 of 0.963 to 0.999.

## Measurements

Recall / scanned share of the rows, before → after, for 200 queries at a target of 0.95. The queries are unseen rows times the scale. These data seeds were not used to choose the rule.
Before and after are separate trainings, which alone moves the share at scale 1 between 11% and 18% on one Pareto data set.

| Norms | Scale 1, k = 10 | Scale 0.25, k = 10 | Scale 0.25, k = 100 | Scale 0.1, k = 1 |
|---|---|---|---|---|
| 1 + Pareto(2.5) | 1.000 / 14.8% → 1.000 / 13.0% | 0.897 / 27.4% → 0.988 / 57.1% | 0.882 / 35.8% → 0.980 / 73.8% | 0.980 / 22.9% → 1.000 / 92.3% |
| The same, another seed | 1.000 / 13.8% → 1.000 / 18.2% | 0.818 / 21.3% → 0.991 / 64.4% | 0.776 / 25.5% → 0.998 / 84.1% | 0.745 / 21.8% → 1.000 / 94.2% |
| 1 + Pareto(1.5) | 1.000 / 61.2% → 0.998 / 59.1% | 0.958 / 61.7% → 0.998 / 82.2% | 0.970 / 63.9% → 0.997 / 88.9% | 0.995 / 58.1% → 1.000 / 95.6% |
| 1 + Pareto(4) | 1.000 / 7.0% → 1.000 / 8.0% | 0.976 / 42.4% → 0.998 / 76.6% | 0.973 / 49.2% → 0.998 / 83.9% | 0.855 / 33.5% → 1.000 / 97.2% |
| 1 + exponential | 1.000 / 11.4% → 1.000 / 11.9% | 0.931 / 19.0% → 0.966 / 31.9% | 0.897 / 20.7% → 0.973 / 46.8% | 0.940 / 14.2% → 0.985 / 41.8% |
| Uniform from 1 to 4 | 0.989 / 9.1% → 0.989 / 9.8% | 0.992 / 14.6% → 0.993 / 22.2% | 0.953 / 15.2% → 0.973 / 23.0% | 0.960 / 11.8% → 1.000 / 28.8% |

## Cost

The scanned share of ordinary queries, with the check switched off and on over the same model:

| Rows | Off | On |
|---|---|---|
| The Pareto rows of the find, 7 trainings | 11.0% to 17.8% | Equal to 0.1 points |
| `generate_clustered`, 3 trainings | 7.9% to 8.2% | Equal; no query is short |
| `generate_varying_norms` (four orders of magnitude), 3 trainings | 28.4% to 29.3% | 28.9% to 30.1% |

Short queries scan up to 5 times the rows, and at a tenth of the norm often over 90% of them. They also pay where their recall was
sufficient: on rows of equal norm, the share rose from 56% to 85% at scale 0.25. Each `l2` ranking computes two more norms.

## Failed attempts

- **A strict check if the network finds the search unusual** (`ordinary_probability` below 0.5). It fixed most data seeds. On one, the
  network rated the short queries as ordinary (median 0.72), and recall@10 only rose from 0.74 to 0.79.
- **The check of filtered searches for every search.** Ordinary queries scanned up to 37% more rows.
- **A norm ratio of 0.75.** It includes ordinary queries in 16 dimensions, whose least ratio was 0.56. Some then scanned every list, which
  `test_default_settings_reach_target_recall` rejects. Recall was the same as with 0.5.
- **The check of filtered searches for short queries.** It still trusts the estimate. Two of 14 trainings had a recall@10 of 0.915 and 0.949.

## Limits

The norm is measured from the origin. Rows whose lengths vary around another point, such as these rows plus a large offset, do not get the
check; that case was not measured. The check is a heuristic: it sees only the hits of scanned lists.
