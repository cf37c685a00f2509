# Untrained tails exceed the memory budget

**Known from** [the fix for permanent 429](bug-untrained-tails-refuse-upserts.md), and reproduced by a model-run test on real processes.

**Symptom.** With a budget of 512 MiB, 80 collections get 2,500 rows of dimension 768 each. No upsert is refused, and a node has 586 MiB of tails and uses
1,361 MiB. With one collection, 44 of the 80 upserts got 429, and the node used 281 MiB at the end.

**Cause.** `TailBudget` counts only tails that a flush will free. A tail below 8 MiB and 20,000 rows is never trained, so it is never flushed.

**Failed attempt.** c95d53e counted all tails. Nothing freed the small ones, so ordinary upserts got 429 permanently.

**Fix.** An upsert into an untrained collection sums the other untrained tails. From the limit, its coordinator submits the first training of the largest
ones, and from twice the limit it answers 429. The node that refuses also submits the jobs that end the refusal; the controller might have a larger budget and
never act. The target's own tail is exempt, so a lone first load is trained at the usual size.

**Cost.** Above the limit, collections are trained earlier, so their searches become approximate. One with a `list_count` may keep a model of few rows, so those
are trained only if they reach the limit by themselves. Each upsert into an untrained collection iterates over all collections.

**Regression.** An independent model-run test of the fix stopped one of three nodes beside collections with `replication_factor` 3. Their trainings could not end, so every
untrained collection got 429. Such tails now count only for each other, and a tail below an equal share is never refused. `TailsWithTooFewWorkersRefuseNoUpsertIntoOthers` and
`AdmitsASmallUpsertWhileTrainingsAreSlow` fail without that. It also found that a backlog from an earlier release shrank only by 8 collections per refused upsert. A refusal
now keeps submitting trainings until it would end; see `OneRefusalTrainsABacklogOfUntrainedTails`. Its third find, [unpaced calibrations](bug-small-calibrations-delay-searches.md), is open.

**Open.** A collection that lacks the workers for its `replication_factor` still gets 429 while such tails use twice the limit, although writes are promised with one node down. Admitting them
would remove the bound on memory. [The later tail rule](memory-budget.md) narrowed this; `tests/known_bugs/test_blocked_tails.py` shows the rest.

**Tests.** `TailBudgetTest.BoundsManyUntrainedTailsAndAdmitsEveryUpsertAfterRetries` and `RefusesUpsertsIntoUntrainedTailsWhileTrainingsAreSlow` fail without the
fix. `untrained_tails_exceed_memory_budget.py` passes.

**Measured.** The script ends with 168 MiB of tails and no 429. The process still uses 945 MiB directly after the load, since the budget is no cap. With 200
collections, it used 778 MiB then, and 624 MiB 20 s later.
