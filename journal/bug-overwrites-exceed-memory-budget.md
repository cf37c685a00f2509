# Overwrites exceed the memory budget

**Known from** [admission-control.md](admission-control.md) and [host-limits.md](host-limits.md), and reproduced by an independent model-run test.

**Symptom.** Overwriting 61 MB of rows for 40 s gave a peak RSS of 1,054 to 2,305 MiB per node, with `--memory-budget-mib 1024`.

**Cause.** Replaced tail rows, retained tails and checkpoint copies are outside the budget, so they cause no 429.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/known/k17_overwrites_exceed_memory_budget.py`, expected to fail.
