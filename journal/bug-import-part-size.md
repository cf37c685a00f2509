# `sivf-import` built a part above the body limit

Found by an independent model-run test of the clients (`import_part_exceeds_body_limit.py`).

## Symptom

Legal rows got 413 after the collection's creation.

## Cause

The rows per part ignored JSON's escapes.

## Fix

If the check meets a batch whose encoded attributes exceed 39 MiB, parts have at most 1,536 rows, which always fit. The state
file records that.

## Test

`test_rows_whose_json_is_mostly_escapes_fit_in_parts` in `tests/python_client/test_import_values.py`.

## Cost

The check encodes the attributes once.
