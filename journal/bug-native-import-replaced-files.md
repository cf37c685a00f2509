# `sivf import` mixed two versions of a replaced file

Found by an independent model-run test of the clients (`native_import_mixes_replaced_files.py`).

## Symptom

All 3,000 sampled rows had another ID's vector.

## Cause

Every read opened the path again, and applied the first header to whatever file it found.

## Fix

The layout records the file's inode, size and modification time, and every read compares them afterwards. That covers IDs and
centroids. A file that is given twice is refused too.

## Test

`RefusesToReadAReplacedFile` and `RefusesAFileThatIsGivenTwice` in `src/client/file_row_reader_test.cc`.

## Cost

One `fstat` per 1,024 rows.
