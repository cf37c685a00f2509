# Upserted long rows lowered recall under `dot` until the next calibration

**Symptom.** After 20 of 400,000 unit rows were upserted with the norm 4, recall@1 was 0.62 from their flush until a calibration, about 35 s later.

**Cause.** Only a fitted margin covered long rows. Five summaries of the norms started a calibration, and nothing protected the searches before its end.

**Fix.** Each segment records the longest row of its 64 most affected lists, and one mean entry for the others: the component along the centroid, and how much the
rest varies with a query's direction. After a round, the rule adds the lists whose longest rows probably beat the k-th hit (`src/probing/long_rows.h`). The five summaries are gone.
The lowest recall@1 of that history is now 0.996.

**What failed.** The proven bound, |query| × norm, admits nearly every list if norms vary. With one row standing for all other lists, `default_nprobe` varied from 13 to 87 between
trainings; with their mean it is 11 to 13. Hits in lists that were added for a long row also set off the late-hit test, which now ignores those lists.

**Test.** `test_dot_search_finds_upserted_long_rows_without_a_calibration`, `ProbeRuleTest.ScansAFarListIfItsLongestRowMayBeAHit`.

**Cost.** About 2 kB of manifest per segment under `dot`, and a further round for a query that needs such a list.
