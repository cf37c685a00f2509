# A wide filter on updated arrays blocks the searches of other collections

**Found by** a model-run test of the fixes for costly filters and overlays.

**Symptom.** After one update had given 700 rows 900 tags each, four counts with 1,000 clauses made about ten searches of another collection get 504.

**Cause.** Each clause read every element of every updated array, and the estimate of a step knew only the stored arrays.

**Fix.** An overlay sorts the elements of a long array once, at 2 bytes each, so a clause costs a binary search. The counts now take 0.4 to 0.9 s, and the slowest other search 0.2 s.

**Open.** A step is still sized by the mean cost of the segment's rows. By calculation, one can take 0.3 s if the updated rows are adjacent.

**Test.** `FilterTest.LongUpdatedArraysAreSearchedByTheirSortedElements`.
