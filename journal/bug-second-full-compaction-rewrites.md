# A second full compaction rewrites everything

**Found by** an independent model-run test of storage.

**Symptom.** After one of two shards has lost most of its rows to the other, a repeated full compaction replaces all segments of the first one.

**Cause.** The shard policy drops the shard map when a join leaves one shard, and only the next call divides the lists again.

**Fix.** `DivideIntoShards` divides the lists anew in the same call, so its result is a fixed point.

**Cost.** None. The first compaction does the rewrite that the second did.

**Test.** `ShardPolicyTest.DividesAnewIfJoiningLeavesOneShard` and `RepeatingADivisionKeepsItsBoundariesAfterRowsMove`.
