# Search admission ignores `include_attributes`

**Found by** an independent model-run test of the API.

**Symptom.** With a memory budget of 1,024 MiB, nine batches of 1,024 queries over rows with 4,000 bytes of attributes took a node to 3,055 to 3,453
MiB.

**Cause.** The cost estimate charges 128 bytes per hit, with or without attributes. Each hit copies its record, and the response budget is checked
only afterwards.

**Fix.** Each hit counts as the largest record of the schema. For large searches that memory counts only while they run, and delays the start of
others. Counting it at arrival would refuse ordinary batches, since one keyword counts as 1 KB however short it is.

**Failed attempt.** That alone still peaked at 3,004 MiB, because the allocator kept the freed results. With the purge of
[bug-overwrites-exceed-memory-budget.md](bug-overwrites-exceed-memory-budget.md), nine requests peaked at 1,369 MiB and one at 973.

**Cost.** Such batches run one at a time per collection. Seven of the nine still got 429 only after their search, from the budget of unsent responses.

**Tests.** `SearchCostTest.BatchesWithLargeAttributesRunOneAtATimePerCollection`.
