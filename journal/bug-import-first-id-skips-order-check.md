# With `--first-id`, vectors got the attributes of other rows

**Found by** an independent model-run test of the clients.

**Symptom.** Both files of a pair had the column `id` with codes, in different orders. The import succeeded.

**Cause.** Only the column that supplies the IDs was compared, and `--first-id` has none.

**Fix.** An `id` column that becomes an attribute is compared too, as text. Leaving it out of `--attributes` accepts files whose `id` columns are unrelated.

**Test.** `test_row_order_is_checked_if_the_id_column_is_an_attribute`.

**Cost.** That column is read from both files.
