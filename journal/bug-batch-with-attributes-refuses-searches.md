# A batch with attributes caused 429 for single searches

**Found by** an independent model-run test of the API. A regression of c95d53e, never released.

**Symptom.** While one batch of 1,000 queries with `include_attributes` ran, single searches with attributes and k = 100 waited 750 ms and got 429.

**Cause.** All large searches shared one quota for attribute records, which the batch exhausted.

**Fix.** There are three quotas, for searches whose records may take up to 8 MB, up to 64 MB, and more.

**Cost.** Running searches of mixed sizes can hold three times 128 MB of records before all of them wait.

**Test.** `SearchCostTest.BatchWithAttributesDoesNotDelaySingleSearches`.
