# Overwrites exceed the memory budget

**Known from** [admission-control.md](admission-control.md) and [host-limits.md](host-limits.md), and reproduced by an independent model-run test.

**Symptom.** Overwriting 61 MB of rows for 40 s gave a peak RSS of 1,054 to 2,305 MiB per node, with `--memory-budget-mib 1024`.

**Cause.** Replaced tail rows, retained tails and checkpoint copies are outside the budget, so they cause no 429.

**Fix.** Three parts. `TailBudget` refuses upserts with 429 while the tails of all collections, with replaced rows and the tails of retained
snapshots, occupy a quarter of the budget. A tail is compacted once its removed rows take a sixteenth of the budget and half as much as its live rows;
otherwise they alone could keep it at the limit, because only a write compacts it. A thread purges jemalloc's freed pages while the process uses over
half of the budget.

**Failed attempt.** The first two parts alone still peaked at 1,071 to 1,239 MiB. With the purge, the peaks were 680 to 854 MiB (one run each, on a
loaded machine).

**Cost.** Sustained writes are limited to about a quarter of the budget per 5 s, the retention of snapshots. With `auto_compaction` off, a node below
about 8 GiB refuses upserts before the tail has 1.5 GiB. A tail below half of the limit is refused only at twice the limit, because its flush may be
30 s away, which is the clients' whole retry timeout.

**Not covered.** The coordinator decides by its own budget, so a smaller node is not protected from writes through a larger one. Training and builds
have their own limits. Tails that no flush will free [do not count](bug-untrained-tails-refuse-upserts.md).

**Tests.** `TailBudgetTest`. Only `k17_overwrites_exceed_memory_budget.py` covers the purge, since the unit tests and sanitizer builds do not use
jemalloc.

**Bulk load.** With a budget of 1,024 MiB, the Python client upserted 200,000 rows of dimension 768 in 30 s, or in 15 s into four collections. The nodes
peaked at 957 to 1,201 MiB, including the concurrent training and builds.
