# Cheap searches with many clauses got 429

**Found by** an independent model-run test of the API. A regression of c95d53e, never released.

**Symptom.** 64 clients searched a tail of 300,000 rows with an `or` of 200 comparisons that matches a fifth of them. 28% and 87% of the searches got 429.

**Cause.** Admission charged every clause for every tail row, but a scan evaluates the filter only for rows nearer than its k-th match so far.

**Fix.** The coordinator evaluates a filter of over 8 clauses for up to 64 tail rows, until two match, and estimates the evaluated rows from that ratio.

The first 500,000 clause evaluations of such a filter are not charged.

**Failed attempt.** With the estimate alone, 11% to 17% of the searches still got 429 (three runs).

**Cost.** A filter that matches under about 3% of the tail is still charged for all rows. One whose matches are all far from the query is charged too
little; its scan still runs in slices and ends at its deadline. The time of the sample was not measured.

**Test.** `SearchCostTest.ManyClausesAreSmallIfManyTailRowsMatch`.
