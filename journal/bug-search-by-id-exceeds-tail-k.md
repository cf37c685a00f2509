# A search by ID is refused while the tail is scanned in parts

**Found by** a model-run test of clients' histories.

**Symptom.** With 25,000 tail rows and a filter of 100 clauses, a search by `id` got 400, "k is 10001", whenever a round asked for 10,000 hits. `group_by` with `k` = 10 could do so.

**Cause.** The request for a part of the tail adds the held-out row to `k`, and its receiver applied the API's limit.

**Fix.** The receiver permits twice that limit, which covers all held-out rows. It has no cost.

**Test.** `TailFanoutTest.SearchByIdReachesTheGreatestK`. The original reproduction passes.
