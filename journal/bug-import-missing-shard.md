# An import succeeded without a shard, or with two sets of them

**Symptom.** With `train-00000-of-00003` and `train-00002-of-00003` alone, or with an older `-of-00002` set beside them, both importers exited with 0.
Rows were missing or doubled.

**Cause.** The count in a name was only ever removed, to pair files.

**Fix.** `shard_sets.py` and `shard_sets.cc` group names by directory and by the text around `N-of-M`. A group with two counts or a repeated index is refused.
Incomplete groups with the same words are merged, for a set on several disks, and must then have each index equally often.

A first version counted any omitted directory as a shard on disk, so `*/emb.npy` passed beside the empty directory of a failed writer. Such a directory now needs a file
whose name differs from a given one only in digits. It also missed `part1of3`.

**Rejected.** Checking only directories: the documented command is a glob, which the program cannot tell from named files. Requiring an option for every
selection: a selection from a set that is complete on disk cannot result from a missing file.

**Remaining.** A glob that matches one shard equals the name of that shard. Names without a count, such as Spark's, may have gaps in a complete set.
Two directories that each lack what the other has equal one set on two disks. An empty `.fvecs` file equals a shard without rows.

**Also.** `sivf import a-0.npy --ids a-1.npy` said that a file matches itself, because each is a sibling of the other. It is now accepted if `a-1.npy` has IDs.
`sivf-import` refuses such a pair with the true cause, since a Parquet shard is also valid metadata.

**Tests.** `CheckShardSetsTest`, `test_missing_shard_is_named_for_a_directory_and_a_glob` and `test_mixed_sets_of_shards_are_refused`.
