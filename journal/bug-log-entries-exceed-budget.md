# Log entries of many collections exceed the memory budget

**Found by** an independent model-run test of b5c54c8.

**Symptom.** 40 compacted collections each got one row per 20 s. Every node stayed at 1,300 MiB, with a budget of 768.

**Cause.** Each log kept 32 MiB of applied entries until it had no write for 60 s. Nothing bounded the sum.

**Fix.** The logs of a node [share the limits](memory-budget.md). The nodes then used 99 to 103 MiB.

**Cost.** Beside many written collections, a node that returns from a pause needs checkpoints sooner.

**Tests.** `EntryRetentionTest`, `SharedRetentionTest`.
