# `sivf-import` ignored the IDs below the header `# id,...`

Found by an independent model-run test of the clients.

## Symptom

With a CSV file from `numpy.savetxt(header="id,x")`, the rows were read with the IDs 0, 1, 2 and an attribute `# id`.

## Cause

NumPy writes `# ` before the header, so no column was named `id`.

## Fix

An unquoted `#` is removed if the first name then is `id` or a requested column, unless another column has that name or the name
with `#` is requested. A header with `#` and `id` whose names are separated by spaces, NumPy's default, is refused.

A first attempt removed `# ` before any name of one word. A second test found that it renamed `# reviews`, and refused `#id,id` and
a lone `# of items`.

## Test

`test_header_of_numpy_savetxt_names_the_columns` and the four tests after it in `tests/python_client/test_import_values.py`.

## Cost

`# price,id` has the attribute `# price`, unless `--attributes` names `price`.
