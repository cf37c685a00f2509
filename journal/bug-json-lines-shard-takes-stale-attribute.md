# A JSON Lines shard without a key took the vector file's value

**Found by** an independent model-run test of the clients.

**Symptom.** If no row of one shard had a key, its rows got the outdated column of the Parquet vector file. In other shards, such rows got no value.

**Cause.** Precedence was decided per shard, although JSON Lines stores no trace of a column without values.

**Fix.** If any shard's metadata has the column, a JSON Lines file is its only source in every shard.

**Regression.** The first version also hid the partition keys and the vector file's IDs from such a shard, as an independent model-run test of the fix found.
Both count again; see `test_json_lines_shard_without_a_key_keeps_its_partition_and_its_ids`.

**Test.** `test_json_lines_shard_without_a_key_keeps_its_precedence`.
