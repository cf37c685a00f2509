# `sivf-import` silently chose between numbers and text

**Symptom.** One cell such as `call us` made a CSV column of prices a `keyword`, in which "9.5" is greater than "12". Conversely,
`01067` became 1067 if an earlier import had inferred `integer`.

**Cause.** Inference took the narrowest type that fitted all cells, and a declared type parsed anything that it could.

**Fix.** An inferred `keyword` is refused, with the file, row and text, if half of its cells or most of its distinct values are numbers or
timestamps, over all files. Cells alone would miss prices of which most are `?`; distinct values alone would miss a column of 0 and 1.
Refusing any mixture would refuse titles because of "1984". A code is refused by a numeric type. `--type` overrides both refusals.

A column in which every cell has a unit, such as `$4`, is still a `keyword`.

**Test.** `test_invalid_cell_is_named_unless_the_type_is_given` and `test_code_becomes_a_number_only_on_request` in
`tests/python_client/test_import_types.py`.
