# The lower least margin puts a small dense category below the target

**Found by** an independent model-run test of the recall fixes. `0695b4c` passes the script.

**Symptom.** On 200,000 rows, queries of a category with 6 to 11% of the rows get 0.983 to 0.986 at a target of 0.99, against 0.994 to 0.996 before. At 0.95 they get
0.946 to 0.961. The mean over all categories meets the target.

**Cause, by reading.** Below 250,000 rows, `FitMargin` had a least margin of 0.5. It was lowered to keep the tests' upper limits on recall once the codes lost fewer neighbors.
A later change, for the same upper limit, removed more of the reserve at a target of 0.99; the figures above precede it. This spends the reserve that protected such categories.

**State.** Open; no fix was attempted yet. Restoring 0.5 conflicts with those upper limits, which need an independent decision.

**Test.** `tests/known_bugs/search/lower_least_margin_underprobes_dense_category.py`.
