# The connectors silently chose among ambiguous inputs, and sent oversized parts

**Found by** a model-run test of the clients.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Shards with `image_embedding` and `text_embedding` were imported together. | Each Parquet file detected its own vector column. | Unequal columns are refused. | `test_shards_with_different_vector_columns_are_refused` |
| `sivf-export` exported 50 rows instead of 5. | It kept the last of a repeated `--filter`, or of a repeated JSON name. | Both are refused. | `test_export_refuses_a_repeated_filter` |
| `sivf-import` got 413 for rows with 42 KB of attributes. | Its fallback of 1,536 rows per part assumed 4,096 bytes per row. | The largest row decides. | `test_parts_are_sized_by_the_largest_row` |
