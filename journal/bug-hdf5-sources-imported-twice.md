# `sivf-import` stored the shards of a virtual HDF5 dataset twice

**Found by** an independent model-run test of the clients.

**Symptom.** A directory with `all.h5` and its source files gave each vector two IDs.

**Cause.** Only the listed files were compared, not the datasets that store their rows.

**Fix.** A file is refused if another one reaches its dataset through a link or a virtual dataset.

**Gap.** An independent model-run test of the fix evaded it with a soft link. See `test_soft_links_hide_neither_ids_nor_sources`.

**Test.** `test_dataset_beside_its_sources_is_refused`.
