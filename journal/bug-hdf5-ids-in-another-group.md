# `sivf-import` ignored HDF5 IDs in another group

**Found by** an independent model-run test of the clients.

**Symptom.** A file with `/ids` and `/features/clip` was imported with IDs from 0.

**Cause.** The check for IDs listed only the group of the vectors.

**Fix.** A dataset `id` or `ids` in any group counts too, if it has the vectors' row count.

**Cost.** Without an ID column or `--first-id`, all names in the file are listed.

**Gap.** An independent model-run test of the fix evaded it with a soft link, and a further one with a linked group. See `test_soft_links_hide_neither_ids_nor_sources` and
`test_ids_in_a_linked_group_are_not_ignored`.

**Test.** `test_ids_in_another_group_are_not_ignored`.
