# `sivf-import` stored zero vectors for absent parts of an HDF5 dataset

Found by an independent model-run test of the clients (`hdf5_missing_virtual_source_imports_zeros.py`).

## Symptom

A missing source of a virtual dataset, or an unwritten chunk, became zeros. A dataset `id` was ignored.

## Cause

HDF5 returns the fill value without an error.

## Fix

`hdf5_storage.py` requires that sources exist and cover the dataset, and that all chunks are allocated. The sources count as
input files. A dataset `id` or `ids` is refused unless the IDs are chosen explicitly.

A contiguous dataset that was written in part leaves no trace, and is still imported.

## Test

`test_hdf5_rows_that_would_be_fill_values_are_refused` and `test_hdf5_ids_are_not_ignored` in
`tests/python_client/test_import_values.py`.

## Cost

None.
