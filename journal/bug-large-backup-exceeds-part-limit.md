# A large backup needs more parts than an import may have

**Found by** independent model-run tests of the operator's tools and of unusual inputs, from reading.

**Symptom.** An import has at most a million parts. A stream of 2.4 billion rows of dimension 768 with one `keyword[]`, or of 41 million rows with 64 arrays, needed more, and would have been refused at the end of its upload.
One very large row did the same to a directory. Conversely, a part of `integer[]` rows that was sized by its JSON could exceed the limit of the node's own encoding.

**Cause.** All parts had the same number of rows, which followed from the largest possible row.

**Fix.** A part is a run of the backup's own files or records, and is filled by their measured sizes in both encodings. Parts are planned during the upload, since a stream's sizes are not known earlier.
Their limit rises from 2 MiB to 63 MiB within 4,032 parts, and fewer are then uploaded at a time.

**Rejected.** Splitting a planned range when it turns out too large would have to read it first, which is unbounded. It would also make the threads of a stream wait for each other's uploads.

**Cost.** The parts of one segment no longer go to one node. Both commands alternated against three nodes on three shared cores, at dimension 128 and in `row_range`:

| Rows | Input | Release 0.4.0 | Now |
|---|---|---|---|
| 10,000 | Directory | 1.19 to 1.23 s | 1.26 to 1.36 s |
| 10,000 | Stream | 1.15 to 1.30 s | 1.20 to 1.43 s |
| 400,000 | Directory | 8.4 to 9.5 s | 8.4 to 8.9 s |
| 400,000 | Stream | 8.9 to 9.7 s | 8.7 to 9.4 s |

**Tests.** `test_part_count_follows_the_bytes_and_not_the_largest_row` and `ImportPlanTest.HalfFullPartsHoldThreeBillionRowsWithAnyAttributes`. A restore of 3 billion rows was not run.

**Changed test.** `BackupFilesTest.ReadsEveryRangeWithinItsSizeBoundAfterPowerLoss` checked the removed bound per row. It now checks the bound of the planned part for every limit.
