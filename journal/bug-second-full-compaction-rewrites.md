# A second full compaction rewrites everything

**Found by** an independent model-run test of storage.

**Symptom.** After one of two shards has lost most of its rows to the other, a repeated full compaction replaces all segments of the first one.

**Cause.** The shard policy drops the shard map when a join leaves one shard, and only the next call divides the lists again.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/storage/second_full_compaction_rewrites_everything.py`, expected to fail.
