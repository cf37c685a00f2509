# Updates make the searches of other collections time out

**Found by** a model-run test of the limits.

**Symptom.** After 400,000 price changes in 200 segments, or two updates by filter of 20M rows, filtered searches made those of another collection get 504 for 1 to 9 s.

**Cause.** The first read applied all pending edits on a query thread, without a time slice or deadline. Further reads blocked their threads on the overlay's mutex. An update by filter built a record per match.

**Fix.** Overlays are evaluated in slices, a read waits for them without a thread, and an update by filter is one mask. See [the memory of updates](memory-of-updates.md#overlays-without-a-mutex).

**Test.** `OverlaySliceTest.EvaluatesEditsInSlicesThatEndAtTheDeadline`. Its first form used a filter of 1,000 clauses, which became cheap once filters were costed by the segment's values. It now uses updates by ID.
