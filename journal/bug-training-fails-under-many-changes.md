# A training that spans 12 million changes fails

**Known from** [bounded-state.md](bounded-state.md), and reproduced by an independent model-run test.

**Symptom.** While clients delete 13 million IDs, a prolonged training fails with `RESOURCE_EXHAUSTED`.

**Cause.** The change history that a job retains has a deliberate limit (`src/controller/history_trimming.cc`). Imports spill their history to files;
trainings do not.

**Attempt.** Aborting only the transaction, so that the job starts again, makes the script pass, because its deletes end. It was not kept: under a
lasting write rate, every attempt would meet the same limit, and would delay the later jobs.

**Fix.** A training now commits in [steps](rewrite-steps.md), and holds no transaction during the k-means. A step that meets the limit is repeated with fewer
segments, and the smallest one delays the writers instead.

**Tests.** `tests/faults/test_long_training.py`, formerly expected to fail, and `RewriteStepTest.FinishesWhileWritesFillTheHistoryDuringEveryStep`.
