# A dense category took the whole permitted miss

**Found by** an independent model-run test of search (`calibration_underprobes_largest_category.py`).

**How it showed.** In 300,000 rows, queries of a category with a fifth of them got a recall of 0.77 to 0.87, and 0.93 with a filter on it.

**Cause.** Calibration fitted the mean miss. The queries of 200 small categories missed nothing at any margin, so the margin fell
until the dense one had all of the permitted miss.

**Fix.** The sixth of the calibration's queries that scan the most lists must reach the target by itself, at two standard errors, or one below
250,000 rows. In four imports, that category then had a recall@50 of 0.956 to 0.961 at 10% of the rows, against 0.870 at 6.7%.
A quarter gave 0.937, and ordering the queries by their lists at a greater margin 0.935 to 0.956, since both included easy queries. A
category with much less than a sixth of the rows is still averaged with others.

Below 250,000 rows a least margin of 0.5 had stood in for this. With the tighter bounds of the codes, it put `CalibrationTest`'s
near duplicates at 0.9854, above its limit of 0.985 for excess lists; the old block gain gave 0.9849. The least margin is now 0 there, and the
hard queries raise it up to 0.5.

**Test.** `FitMarginTest.HoldsTheQueriesWithTheMostListsToTheTarget`.

**Cost.** On 1M `catalog` rows, a top 50 scanned 3.3% of the rows instead of 3.2%, in one run each.
