# `sivf-import` stored zeros for a virtual HDF5 dataset with many sources

**Found by** an independent model-run test of the clients.

**Symptom.** With over about 1,020 source files in one batch, the later rows were stored as zero vectors, and the command succeeded.

**Cause.** HDF5 keeps each source open until the dataset is closed, and reads one that it cannot open as the fill value. The check opened the sources
one at a time.

**Failed attempt.** The first version read the limit with `resource`, which Windows lacks.

**Fix.** A read covers at most 64 source files, and starts only if that many can be opened. Rows that need more files than the limit permits are
refused.

**Cost.** Each further read opens the dataset again. A dataset whose rows alternate among 256 sources took 22 s instead of 2 s, in one run.

**Test.** `test_virtual_dataset_may_have_more_sources_than_can_be_open` and `test_nested_sources_that_cannot_be_open_at_once_are_refused`.
