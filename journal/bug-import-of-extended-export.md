# An export with an added vector column was imported with its old vectors

**Found by** a model-run test of the connectors.

**Symptom.** New embeddings were appended to a file of `sivf-export` with Arrow. The importer advised to omit that column, and then stored the old vectors with status 0.

**Cause.** Arrow keeps the schema's metadata, and the importer trusted its `vector_column` although the file had columns that it did not describe.

**Fix.** The metadata only excludes the attributes that it lists. The other columns are judged as in any file, so two lists of floats require `--vector-column`.

**Test.** `test_export_with_a_second_vector_column_is_ambiguous` in `tests/python_client/test_ambiguous_columns.py`.
