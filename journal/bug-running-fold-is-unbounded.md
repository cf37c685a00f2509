# A running fold doubled a worker's updated attributes

**Known from** [the accounting of updates](memory-of-updates.md), by reading.

**Symptom.** The memory of a fold grew with the collection, whatever the budget.

**Cause.** One transaction took all segments with an update. Each holder had their old and new attributes loaded until the commit, and [the pause between folds](bug-folds-exceed-memory-budget.md) came only afterwards.

**Fix.** A fold takes segments, round robin, until their bitmap files need an eighth of the budget on one holder, and at least one segment. With the pause, replaced attributes stay below a quarter of the budget.
A segment's first fold is not limited, since it replaces nothing: its attributes stay, and count with the segments.

**Cost.** Only beyond that size, a round of folds takes several transactions, and up to 7 s per two of them. Writes by filter can get 429 meanwhile.

**Test.** `FoldPacerTest.EachFoldReplacesOnlyTheBitmapsThatFitIntoMemory`. The memory of real nodes was not measured for this fix.
