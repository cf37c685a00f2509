# `sivf-import` dropped a byte of a quoted CR LF

Found by an independent model-run test of the clients (`csv_line_break_at_block_boundary_is_altered.py`).

## Symptom

A CR LF across a 1 MiB offset was stored as CR.

## Cause

Arrow skips an LF at the start of a block that follows a CR, also within quotes.

## Fix

The block size is chosen so that no block ends in CR.

## Test

`test_quoted_line_break_at_a_block_boundary_is_kept` in `tests/python_client/test_import_values.py`.

## Cost

A file below 256 MiB is parsed by one thread.
