# A small model's estimate assumed too few hits

**Found by** a model's reading of the probe rule. No loss of recall was shown on a cluster.

**Cause.** With several models, `k` was divided by their row counts. A small model that holds all of a query's hits was probed as for a much lower `k`.

**Fix.** After the first round, a model's part of `k` is at least its share of the hits found.

**Test.** `ProbeRuleTest.GivesAllOfKToASmallModelThatHoldsAllHits`.
