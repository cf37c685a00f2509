# A filter dropped the margin that was calibrated for a small `k`

**Found by** an independent model-run test of [the margins per `k`](bug-small-k-misses-first-hits.md).

**How it showed.** With six views of each item and a filter on the item's category (10% of the rows), recall@5 was 0.91 to 0.93. Without the filter it was 0.99.

**Cause.** The rule took only the margin of `k` divided by the selectivity. That assumes a filter that is independent of the query. Here all
other views match, so the hits are as hard to find as the unfiltered top `k`.

**Fix.** The rule takes the greatest margin from `k` to `k` divided by the selectivity.

**Cost.** Filtered searches scan more lists if a small `k` has a greater margin than a large one. Recall and share of the lists, in one run each:

| | `k` = 1 | 3 | 5 | 10 |
|---|---|---|---|---|
| Before | 0.994 (78%) | 0.956 (65%) | 0.922 (57%) | 0.933 (57%) |
| After | 0.999 (89%) | 0.998 (91%) | 0.998 (93%) | 0.990 (90%) |

**Test.** `ProbeRuleTest.FilterKeepsTheMarginsBetweenKAndTheSpannedRows`.
