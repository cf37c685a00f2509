# A search for one hit ended in the lists of a deleted category

**Found by** an independent model-run test: 1.01M × 24 rows under `cosine`, one of 40 categories deleted, and its queries at `k` = 1. Recall was 0.78 to 0.92 for some categories, also before the new index.

**Cause.** Every miss ended after the category's own 14 to 28 lists. From a million rows, removals add no levels, and the check of late hits passed. By reading, it does so when
the few remaining rows lie in early lists.

**Fix.** A search that would finish widens instead if most of its lists are emptied. A list counts as that if its summary has four times the sample's rows, and its mean row would be nearer than the sample's last.

A first attempt widened until the sample of 32 rows was full. It changed nothing: the emptied lists had that many rows of other categories.

**Test.** `ProbeRuleTest.WidensIfTheSampleIsFartherThanTheMeanRowsOfMostLists`. The reproduction got at least 0.993 in one run under each of `cosine` and `l2`.
