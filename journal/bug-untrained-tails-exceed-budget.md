# Untrained tails exceed the memory budget

**Known from** [the fix for permanent 429](bug-untrained-tails-refuse-upserts.md), and reproduced by a model-run test on real processes. **Open.**

**Symptom.** With a budget of 512 MiB, 80 collections get 2,500 rows of dimension 768 each. No upsert is refused, and a node has 586 MiB of tails and uses
1,361 MiB. With one collection, 44 of the 80 upserts got 429, and the node used 281 MiB at the end.

**Cause.** `TailBudget` counts only tails that a flush will free. A tail below 8 MiB and 20,000 rows is never trained, so it is never flushed.

**Failed attempt.** c95d53e counted all tails. Nothing freed the small ones, so ordinary upserts got 429 permanently.

**Fix to try.** Above the limit, train the largest untrained tails early, and count those whose training is due. The controller needs the total of all
collections for that. Their searches would become approximate, and a collection with a `list_count` would keep a model of too few rows.

**Test.** `tests/known_bugs/storage/untrained_tails_exceed_memory_budget.py`, expected to fail.
