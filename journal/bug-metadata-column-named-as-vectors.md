# `sivf-import` omitted a metadata column with the name of the vectors

**Found by** an independent model-run test of the clients.

**Symptom.** A flag `train` beside HDF5's dataset `train`, or a file name `image` beside the vectors `image`, was not stored.

**Cause.** The name was excluded in both files of a pair.

**Fix.** Such a column is excluded only if it can be no attribute, like a copy of the vectors.

**Cost.** A CSV column that has the vectors as text, under their name, must be omitted with `--attributes`.

**Test.** `test_metadata_column_may_have_the_name_of_the_vectors`.
