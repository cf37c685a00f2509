# The memory of updates

## Problem

An update stored a copy of its row's whole record: in the tail on every node, and in the overlay of every holder that served a read. A replaced snapshot kept those copies for 5 s.
No limit counted them, and the limits of the edit history counted only the patches, so 25 bytes of log could take 160 KB of memory. [One bug file](bug-updates-exceed-memory-budget.md) has the symptoms.

## Options

Only the chosen ones were built. The figures of the others are calculated.

| Option | Result |
|---|---|
| Keep whole records, and charge them to the budget | One update by filter per second of a 30 MB tail releases 46 MB/s, so it would get 429 at a budget of 1 GiB, where it had worked. A replay would still copy 30 MB per entry. |
| One cumulative patch per version | **Chosen for the tail.** A large value is copied by later versions, but only until a compaction moves it into the row. |
| The same in overlays | Nothing compacts an overlay, so 100,000 price changes of a row with 160 KB of updated arrays would take 16 GB. An update by filter of 35M rows would take 2.8 GB. |
| **Overlays by field, which refer to the history's patches** | Chosen. An update by filter is a mask of one bit per row, and a value by ID takes 40 bytes. |
| Retain no snapshot until a node has caught up | Covers only replays, and needs a definition of catching up. |
| **Expire snapshots early by bytes** | Chosen. It also covers a node with a smaller budget than the coordinator's, and the logs of earlier releases. |

## Rule

`metadata/snapshot_memory.h` estimates what a snapshot holds, and the retention, the leases and the [admission](memory-budget.md) all use it. With `L` a quarter of the budget:

| Memory | Counts as | Ends by |
|---|---|---|
| Rows and record versions of the tail | The collection's tail | A flush, which a refusal requests, or a compaction |
| Rows, versions and histories that only retained snapshots hold | The same | 5 s |
| The growth that an admitted or arriving update by filter will cause | The same | Its application, or the flush |
| Unfolded histories, with their overlays, beyond the size at which a fold is due | A blocked tail | That fold, which a node [requests](bug-memory-refusal-precedes-fold.md) at half of the limit |

A history below that size is proportional to the rows of the segments, and no work would free it, so counting it could refuse writes for good. The history that only an import retains is not counted,
since its limit fails the import and never a write.

Updates are admitted like upserts. No admission bounds a replay, so each node also expires a collection's oldest snapshots while `all tails + its retained part / 2 > 2 L`.
A read of an expired snapshot starts again, as after any expiry. With the whole retained part in that sum, the flush of a tail at its limit would already restart reads.

A write by filter is a small entry that visits the whole tail, so no checkpoint became due, and a replay could take as long as the feed had run. Each visited row now counts as 8 bytes of log.
That costs a checkpoint per 2 million visited rows at most.

## Overlays without a mutex

The first read after an edit applied all pending ones on a query thread, and other reads blocked their threads on its mutex. Now the event loop hands out the overlays: a read takes as many free ones as it can
evaluate in about a millisecond, and otherwise waits without a thread. The progress outlives a read that expires. Folds use the query threads for this too, since a background thread can pause for long, and reads would wait for it.

A filter now corrects each comparison instead of evaluating whole updated records. That replaces the name masks and the separate tree of unaffected clauses.

## Measured

The greatest anonymous memory of a node in MiB, one run each, with three nodes on four cores of a loaded machine. The figures of 0.4.0 are the finders'.

| Trigger | Budget | 0.4.0 | Now |
|---|---|---|---|
| 400 updates by filter of a 5 MB tail, and a restart under a limit of 1,536 | 1,024 | 520, then an abort | 170, and all nodes serve |
| 70 updates by filter of a 30 MB tail: running; restarted | 1,024 | 540; 3,869 | 234; 256 |
| The same by ID | 1,024 | 2,225 restarted | 270; 226 |
| Updates of a 45 MB tail without a pause, by ID; by filter | 512 | 2,100 to 3,100 | 360; 296 |
| One row 10,000 times in an update | 1,024 | 1,597 | 26 |
| 70 updates of 10,000 segment rows | 1,024 | 3,000 | 537 |
| 293 updates by filter that 0.4.0 wrote in 491 MiB, replayed by this release under a limit of 1,536 | 1,024 | | 519 |
| Four clients update 150,000 tail rows by filter without a pause: running; restarted | 1,024 | | 527; 555 |
| The same on ten collections of 15,000 rows | 1,024 | | 535; 285 |
| 20 clients on three coordinators each add 60 MB to a tail by filter | 1,024 | | 1,130 |

Refusals lasted up to 3 s in the runs without a pause, and the 150,000 rows took two updates per second. The allocator releases unused pages only from half of the budget, which explains the peaks near 512.

The limit in these runs was `RLIMIT_DATA`, which counts address space. An idle node has 300 MiB of it, and jemalloc never unmaps, so the run with 150,000 rows reached 1,750 MiB and aborted under 1,536 while 523 were resident.
With `MALLOC_CONF=retain:false` it reached 760. That option stays off, since its effect on imports was not measured. No cgroup limit was tested.

`bench/time_updates.py --duration 12` ran on four cores at a load average of 75 to 100, so only large differences count. Times are in ms, for one run at 10,000 rows and three at 1M. Only the last pair ran back to back.

| | 10,000 rows: 0.4.0; now | 1M rows, 0.4.0 | 1M rows, now |
|---|---|---|---|
| Search without a filter beside the feed, median | 1.9; 2.4 | 3.9, 1.8, 3.1 | 4.3, 2.9, 3.6 |
| The same with a price filter | 3.1; 4.1 | 10.0, 3.8, 7.8 | 10.6, 9.2, 11.1 |
| Update of 10,000 rows, median | 113; 113 | 111, 108, 161 | 114, 111, 161 |
| The slowest count after an update of all rows | 16; 22 | 366, 318, 854 | 37, 47, 182 |

The filtered search was slower in every comparison, but so was the unfiltered one, which uses no overlay. A quiet machine has to settle whether the new overlays cost it anything.

## Open

- The growth of an update by filter is estimated from 64 rows, without the earlier patches that it copies. Each coordinator knows only its own updates in flight, and admits one large one at a time. That took the last row of the table from 1,499 to 1,130 MiB, which still exceeds the budget.
- Deletes are never refused for memory, so they can fill the change history up to its limit of 512 MB per collection while folds are impossible.
- Each updated ID is searched in every segment whose ID range has it.
