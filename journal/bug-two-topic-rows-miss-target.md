# Deep searches missed the target on sparse rows that mix two topics

**Found by** an independent model-run test of the recall fixes, in the first run of its own dataset. `0695b4c` has it too.

**How it showed.** On 60,000 sparse rows under `cosine`, a filter of 3% got 0.915 at a target of 0.95, and 0.943 at 0.99. An unfiltered top 200 got 0.963 at 0.99.

**Cause.** The margin was fitted at `k` = 50 without a filter, where hits lie in the query's own topic. Once `k` exceeds that topic's rows, the further hits lie in
any list. A filter reaches that depth at `k` divided by its selectivity.

**Fix.** [Margins for each `k`](bug-small-k-misses-first-hits.md), up to 10,000. A filtered search takes the margin of `k` divided by the selectivity that its scan observes.
The three cases then got 0.998 (90% of the matching rows scanned, 23% before), 1.000 (98%, 40%) and 0.994 (55%, 9%). A top 10 still scans 4.7%.

**What failed.** Six values of `k`, up to 1,000, passed the script's cases. But `k` = 500 got 0.944, since the required margin peaks between 200 and 1,000. On 260,000 rows with
larger topics, `k` = 2,000 got 0.880, and a top 50 with a filter of 3% 0.908. With twelve values, the last two got 0.966 and 0.994. The lowest recalls, 0.958 and 0.960, were
again between two values, so an unreliable margin now rises by up to 1 there.

**What remains.** Beyond 10,000 rows, or the square of the dimension, the last margin applies unmeasured.

**Tests.** `test_large_k_and_narrow_filter_find_rows_of_a_second_topic` (0.89 to 0.91 without the fix), and `ProbeRuleTest.AppliesAReplayedMarginOnlyNearItsK`.
