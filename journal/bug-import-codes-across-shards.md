# `sivf-import` read codes as numbers, depending on the shard

Found by an independent model-run test of the clients.

## Symptom

After an import of the postal code `10115` had created an `integer` attribute, an import of the next shard read `01067` as 1067
and `12E3` as 12000. `1.1` and `1.10` were refused in one file, but merged if they were in two. Shards of one import already
agreed on the type of `007` and `12E3`.

## Cause

A collection's type counted as the user's choice, although the importer may have inferred it. Equal numbers were sought per file.

## Fix

Text that is a code is refused for a numeric attribute (`check_not_code`), and equal numbers are sought in all CSV files of the
import (`check_distinct_floats`). `1.1` and `1.10` in separate imports still become the same float.

## Test

`test_code_is_refused_if_an_earlier_import_inferred_a_numeric_type` and
`test_texts_of_different_shards_that_become_one_number_are_refused` in `tests/python_client/test_import_values.py`.

## Cost

`01` and `+5` are refused for a numeric attribute even if they are meant as numbers. For a new collection, each CSV file is read
once more per float column that has a value such as `1.10`, and the distinct values of that form stay in memory.
