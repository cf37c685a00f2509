# A stale pandas `RangeIndex` in a Parquet file

Found by an independent model-run test of the clients.

## Symptom

Wrong IDs were reported for rows that Arrow had filtered or concatenated after pandas wrote them. That did not reproduce if the
row count changed: the file was refused. But if `--metadata` had the IDs too, the vector file's range was not checked, and the
import failed later without naming it.

## Cause

Only the first file with the ID column was checked.

## Fix

Both files of a pair are checked, at no cost.

Open: rows that Arrow reordered or replaced without changing their count get the range's IDs. Such a file can be identical, byte
for byte, to one that pandas writes for a frame with these IDs, so the only rule against it would refuse every `RangeIndex`.

## Test

`test_pandas_range_index_of_filtered_or_concatenated_rows_is_refused` in `tests/python_client/test_import_values.py`.
