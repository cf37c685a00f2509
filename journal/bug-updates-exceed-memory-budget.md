# Updates exceed the memory budget, and nodes abort at every restart

**Found by** model-run tests of the limits and of unusual input.

**Symptom.**

| Trigger | Budget | Release 0.4.0 |
|---|---|---|
| 400 updates by filter of 15,000 tail rows, and a restart | 1,024 MiB | All nodes abort at every restart under a limit of 1,536 MiB, after running in 520 MiB |
| Price changes of 45 MB of tail rows | 512 MiB | 2.1 to 3.1 GiB on every node |
| One update names a row of 160 KB 10,000 times | 1,024 MiB | 1,597 MiB, and again at each restart |
| Price changes of 40 MB of segment rows | 1,024 MiB | 2 to 3 GiB on both holders |

**Cause.** Each update copied the whole record of each row, also for each repetition of an ID. Only upserts were admitted by the budget, which did not count the copies.
A snapshot was retained for 5 s of elapsed time, in which a replay applies minutes of updates.

**Fix.** Versions hold patches, one per row and entry, and overlays refer to the history. Updates are admitted by the budget, and snapshots expire early beyond it. See [the memory of updates](memory-of-updates.md), also for the costs.

**Test.** `UpdateMemoryTest` and `ReplayWorkTest` in `src/node/update_memory_test.cc`, and `tests/test_update_memory.py`. `RandomFilterTest` now mixes updates by ID and by filter.
`SnapshotLeasesTest` has another size of a tail, since the leases now count a row's codes and overhead.
