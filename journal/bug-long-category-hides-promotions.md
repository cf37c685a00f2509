# A category of long rows hid later promotions

**Found by** an independent model-run test of the recalibration for long rows.

**Symptom.** A `dot` collection of 40,000 unit vectors has 100 similar rows of norm 3.2. After 20 other rows get the norm 3, recall@10 is 0.905 and 0.916, against 0.971 in the control.

**Cause.** `HasGainedLongRows` needed 25% more long rows, whatever their direction. Two earlier triggers, the greatest norm and this count, had failed.

**Fix.** Each `dot` segment records its 32 lists with the longest rows. Similar rows share a list, so the lists count the directions of long rows,
and 25% more lists above some norm cause a calibration. A category can fill all 32, so a second trigger compares the gain of long rows with what the growth
of the collection explains. The original script then has recall@10 0.972.

**Cost.** Up to about 500 bytes of the manifest per `dot` segment, and more calibrations where the norms of new rows differ from the older ones.
In the test, searches scan 44% of the rows instead of 25%.

**Second attempt.** The second trigger first ignored norms that over 25% of the rows exceed. An independent model-run test then had recall@1 0.90 with
12,000 long rows. It now applies a binomial bound at every norm, and recall@1 is 0.977 to 0.993 for 5, 10 and 20 promotions.

**Still open.** Three promotions beside those 12,000 rows look like a random sample by their norms, and recall@1 is 0.904
(`tests/known_bugs/search/large_category_hides_few_promotions.py`). Comparing each new row with the greatest norm of its own list was not tried.

**Tests.** `test_dot_search_finds_rows_promoted_beside_a_long_category` (0.912 without the fix, 0.972 with it),
`CalibrationPolicyTest.RecalibratesForLongRowsInOtherLists` and `RecalibratesIfUnusuallyManyNewRowsAreLong`.
