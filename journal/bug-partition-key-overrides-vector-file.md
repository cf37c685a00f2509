# With `--metadata`, a directory's key overrode the vector file's column

**Found by** an independent model-run test of the clients.

**Symptom.** A Parquet column with the name of a `KEY=VALUE` directory got the directory's value, but only if `--metadata` was given.

**Cause.** Partitions preceded the vector file among the sources of a column.

**Fix.** Both files precede the partitions.

**Test.** `test_column_of_the_vector_file_precedes_a_partition_key`.
