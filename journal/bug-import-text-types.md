# `sivf-import` read codes as numbers, and refused consistent text shards

Found by an earlier review (`safety-review-operations.md`; `k11_csv_codes_become_numbers.py`), and an independent model-run test of the clients (`column_types_inferred_per_file_refuse_import.py`).

## Symptom

`12E3` and `120E2` both became 12000.0, `+4915112` lost its plus, and `1.10` equalled `1.1`. Shards of which only one had the
postal code `01067` were refused, as were digits for a declared `keyword`.

## Cause

Arrow inferred a type per file, and patterns undid some of its guesses. The collection's schema was ignored.

## Fix

Text from CSV, JSON Lines and partitions stays text until its type is known: the declared one, or else the narrowest that
keeps the values of all files (`text_values.py`).

Rejected: refusing every column that mixes `1.9` and `1.10`, since typed prices (`4.5`, `19.90`) look the same. Only a file
with two texts for one number is refused, so a column of versions without such a pair still needs a declared type.

## Test

`test_csv_column_gets_the_narrowest_type_that_keeps_all_values`, `test_text_is_parsed_as_the_declared_type`,
`test_text_that_the_declared_type_would_change_is_refused` and `test_texts_that_become_one_number_need_a_declared_type` in
`tests/python_client/test_import_values.py`.

## Cost

Opening and twice reading 200,000 CSV rows of four columns took 3.0, 3.6 and 2.4 s of CPU, against 1.0, 1.1 and 1.4 s
(alternating, on a loaded machine). Parquet was unchanged. One more `describe` per import.
