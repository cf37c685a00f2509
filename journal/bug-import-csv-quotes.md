# `sivf-import` garbled quotes in Spark's CSV and in unquoted TSV

Found by an independent model-run test of the clients (`spark_csv_quotes_are_garbled.py`).

## Symptom

`27" monitor` was stored with a backslash, and `"Star Wars" poster` without its quotes.

## Cause

Arrow accepts text after a closing quote.

## Fix

`csv_quoting.py` requires RFC 4180, and names the line otherwise. It also refuses the two forms that are valid but ambiguous:
quoted fields whose backslashes all come in pairs, and needless quotes in a TSV with an unquoted header.

Rejected: reading Spark's form with Arrow's `escape_char`, which also applies to unquoted fields, where Spark does not
escape.

Still read as RFC 4180: a wholly quoted TSV field with a comma, which spreadsheets write.

## Test

`test_text_that_would_be_altered_is_refused` in `tests/python_client/test_import_values.py`.

## Cost

Such files must be saved again, for Spark with `escape='"'`.
