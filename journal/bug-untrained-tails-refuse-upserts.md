# Untrained tails caused permanent 429 for upserts

**Found by** an independent model-run test of the API. A regression of c95d53e, never released.

**Symptom.** With a budget of 1,024 MiB, 60 default collections of 2,250 rows of dimension 768 got 429 for all 330 s of the test.

**Cause.** `TailBudget` counted tails that were too small for their first training, so no flush ever freed them. It also refused retries of applied
writes, because it ran before the session table.

**Fix.** Stored rows count only if a flush is expected: the collection is trained and has `auto_compaction`, or a compaction job runs. Tails with
`auto_compaction` off also count for such collections. Before a write with a session is refused, the coordinator takes a fresh snapshot and looks the
write up in the session table.

**Cost.** Untrained tails needed [a limit of their own](bug-untrained-tails-exceed-budget.md). Trained tails can still cause 429 until their flush, which is due after 30 or 60 s.

**Tests.** `TailBudgetTest.AdmitsUpsertsIntoTailWhoseTrainingIsNotDue`, `TailBudgetTest.AcknowledgesRetryOfAppliedWriteAtTheLimit`.
