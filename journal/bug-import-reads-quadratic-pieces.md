# An import's reads grow with runs × segments

**Found by** a model-run review of the design, by calculation.

**Symptom.** Each build opens every run file that has one of its rows. At 300M × 768 that makes 21M opens of 13 rows each. At 3 billion rows, 19,200 builds would open 68,700 files over a billion times, for two rows each.
That is the random read per row that [the design](direct-import.md#options) had rejected.

**Cause.** A worker sorts 128 MiB at a time, and never merged those files.

**Fix.** Before the builds, a worker merges its runs if a build would read less than 32 KiB of each, and if that saves 1,000 reads. The merge is a partitioning task whose sources are the worker's own runs, one range of lists after the other.
Each file of the new run thus has a narrow range, and a build opens one or two per worker. With the default settings, 300M × 768 is not merged, and 3 billion rows are.

| Simulated import of 14,400 rows into 562 segments on 3 workers | Opens of run files |
|---|---|
| Before | 6,107 |
| After | 1,813 |

The old runs lose their files, but keep their ID hashes, since the join of repeated IDs runs again after the loss of another worker. If the controller misses a merge's response, the first read of an old run fails, and the runs count as lost.

| Option | Why not |
|---|---|
| Keeping the files open | The reads of two rows remain. |
| Swapping the files within the old runs, unknown to the controller | A build addresses rows by their position. A late merge would renumber them between two of its reads. |
| Larger sort buffers | They gain only a constant factor. |

**Cost.** A merge reads and writes the worker's runs once more, and the builds wait for it, or for four times the mean time. It holds both copies, which is less than the segments need later.
By calculation, a worker at 3 billion rows copies 11.5 GB instead of making 3.3M random reads. Neither was measured on disks. Runs that are created again after a loss are not merged.

**Tests.** `ImportCostTest.BuildOpensAboutOneRunFilePerWorker` and `KeepsTheLastRowOfEachIdAfterAFaultInOrAfterAMerge`.
The latter also passed with 120 seeds.
