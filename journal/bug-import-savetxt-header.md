# `sivf-import` ignored the IDs below the header `# id,...`

Found by an independent model-run test of the clients.

## Symptom

With a CSV file from `numpy.savetxt(header="id,x")`, the rows were read with the IDs 0, 1, 2 and an attribute `# id`.

## Cause

NumPy writes `# ` before the header, so no column was named `id`.

## Fix

An unquoted `# ` before a first name of one word is removed, as is the `#` of `#id`. `#`, `#tags` and `# of items` remain names.
A header with `#` whose names
are separated by spaces, NumPy's default, is refused.

## Test

`test_header_of_numpy_savetxt_names_the_columns` and the two tests after it in `tests/python_client/test_import_values.py`.

## Cost

`--id-column '# id'` is refused, with the list of columns.
