# `--id-column` skipped the check of the row order

**Found by** an independent model-run test of the clients.

**Symptom.** Both files had `id` in different orders, and only the metadata had `sku`. With `--id-column sku`, vectors were stored under the IDs of
other rows.

**Cause.** The importer compared only the selected ID column.

**Fix.** Unless both files have that column, it compares the attribute `id`, as it does with `--first-id`.

**Cost.** Files with two unrelated columns named `id` need `--attributes` without it.

**Test.** `test_row_order_is_checked_beside_another_id_column`.
