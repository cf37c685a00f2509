# The cost of each job and call at two sizes

## Problem

Several jobs and calls grew faster than the rows, or outgrew a fixed timeout: [the export and the count](bug-export-is-quadratic.md), [measurements of recall](bug-measurements-time-out.md) and [the import's reads](bug-import-reads-quadratic-pieces.md).
Small tests reveal none of that. So we measured each at two sizes a factor of ten apart, and extrapolated.

## Measured

Commit `72d94604`, three nodes of one thread on three shared cores, with a load average near 100. Rows have 32 components near a subspace of 8, and one `float` attribute; `segment_rows` is 50,000.
The figures are the nodes' CPU time from `/proc`, attributed by the job's progress. **Each is from one run.** The load varied: two measurements of the small page gave 22 and 33 ms.

| | 500,000 rows, 707 lists, 12 segments | 5M rows, 2,236 lists, 108 segments | Factor | Grows with |
|---|---|---|---|---|
| Import: upload | 0.8 s | 13.9 s | 17 | Rows |
| Import: training | 0.7 s | 8.5 s | 12 | Sample × lists |
| Import: partitioning | 0.8 s | 23.3 s | 29 | Rows × lists |
| Import: building | 2.2 s | 38.0 s | 17 | Rows |
| Import: calibration | 6.6 s | 56.0 s | 8 | Rows |
| Retraining, with its calibration | 21.3 s | 145.2 s | 7 | Rows |
| Backup | 0.9 s | 7.1 s | 8 | Rows |
| Restore, with its calibration | 21.8 s | 133.6 s | 6 | Rows |
| `/recall`, 100 queries | 0.9 s | 6.2 s | 7 | Rows |
| `/scan`, 5,000 rows with vectors | 22 to 33 ms | 41 to 42 ms | 1.5 | Segments, by 0.14 ms |
| `/scan` with a filter for half of the rows | 38 ms | 82 ms | 2 | Segments |
| `/count` | 0.8 ms | 1.5 ms | 2 | Segments |
| `/count` with a filter | 0.9 ms | 10.1 ms | 11 | Rows |
| `GET` of the collection | 0.8 ms | 2.6 ms | 3 | Segments and lists |
| `/get`, 100 IDs | 2.0 ms | 20.8 ms | 10 | IDs × segments |
| Peak disk of the import, over the final | 2.1 | 2.1 | | |
| Peak disk of the retraining, over the final | 2.4 | 1.6 | | Steps are at least 256 MiB. |

The factors of 17 for the upload and the building exceed 10. The small import probably ran while the machine was less loaded: a minute later, the retraining calibrated the same rows in 14.3 s instead of 6.6. The building of the retraining grew by a factor of 23 because the large one has several steps and writes each row twice.
We did not repeat the runs on an idle machine, so a cause in the product is not excluded.

## Predicted

For 3 billion × 768 with 65,536 lists, on 400 workers of one core: 19,200 segments, of which a read asks 48 per worker. The phases of an import start from [the run with 300M rows](speed-on-400-workers.md), which has the real dimension and network.

| | Basis | Prediction |
|---|---|---|
| Import: upload | 128 s × 10 | 21 min |
| Import: training | See [the training](distributed-training.md) | Independent of the rows |
| Import: partitioning | 74 s × 10, and up to 3.8 times for the lists | 12 to 47 min |
| Import: building | 210 s × 10, and a merge of 11.5 GB per worker | 37 min |
| Calibration | 104 s × 10 at most | 17 min, in steps of about 5 s |
| Restore | An import without the training | 1.5 to 2 h, or the time to read 9.2 TB |
| Retraining | Two passes of 40 to 55 min at 300M rows with release 0.4.0 | 13 to 18 h |
| Backup | 9.2 TB | 2.6 h at 1 GB/s |
| Export | 550,000 pages in sequence; 7 ms per worker and page for the segments | Bound by the one client: 26 h at 100 MB/s |
| `sivf recall`, 100 queries | 0.2 to 0.4 ns per component and query, and 11.5 GB per worker at 200 MB/s | 3 to 5 min |
| `/count`; `GET` | 8 and 19 µs per segment | 0.15 and 0.4 s of CPU time, in the whole cluster |
| `/count` with a filter | 2 ns per row | 15 ms per worker |
| `/get`, 100 IDs | 0.2 ms per segment | 10 ms on every worker |

No call reaches its timeout by these figures. Two costs remain proportional to the segments: a page of `/scan`, and `/get`, which has no index from an ID to its shard. About 100 such gets per second would occupy all workers.
Flushes, folds and repair were not measured.
