# `sivf-import` resumed although `--allow-repeated-ids` was removed

Found by an independent model-run test of the clients (`resume_ignores_allow_repeated_ids.py`).

## Symptom

It printed 4,000 rows, and 2,000 were stored.

## Cause

The state's digest lacked the option.

## Fix

The digest includes it.

## Test

`test_import_is_not_resumed_without_allow_repeated_ids` in `tests/python_client/test_file_import.py`.

## Cost

An upload that an older client began starts again.
