# A filter that matched every row probed most lists

**Found by** the [run on 400 workers](time-on-400-workers.md), and by a review of the design.

**Symptom.** On 300M rows, such a search probed 11,145 lists on 260 workers, against 128 lists on 20 without the filter. On 60,000 rows, it probed twice the lists.

**Cause.** Every filtered search assumed that its filter excludes the nearest rows. It had the first round of 4 × `k` hits, three further levels, wide margins, and no limit of lists, although its level was calibrated with one.

**Fix.** It has those precautions only once [its first round shows the need](thinned-neighbors.md).

**Cost.** The recall of broad filters falls from about 0.995 to 0.975, at a target of 0.95. Narrow filters take a second round more often.

**Tests.** `ProbeRuleTest.BroadFilterInLimitedListsCostsLittleMoreThanNoFilter` and the three tests after it, and `test_default_nprobe_grows_only_with_a_filter_and_keeps_recall`.
The last required more lists of each single filtered query than of its unfiltered one, which was the bug. It now requires that of their means, and at most 1.5 times the lists if all rows match.
