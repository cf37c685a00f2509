# Updates and writes by filter

## Problem

A price change meant reading and upserting the vector, which could restore a row that was deleted in between. A takedown needed the IDs, and so every segment.
The state machine has no segment rows, so it can turn neither into an upsert or a list of IDs.

## Design

A `RowEdit` is patches by ID, or a filter with a patch or without (a delete). Its effect on a row depends only on that row. So a stored row needs one number:
the log index as of which its attributes are stored. Reading it means replaying the later edits.

| Rows | Stored as of | Later edits |
|---|---|---|
| Tail | The latest index | Applied at once. A row keeps a chain of versions for older snapshots. |
| Segment | `base_index` | A worker's `SegmentOverlay` evaluates each edit once, on demand, and keeps versions. |
| Imported segment | The import's rank (`edit_index`) | The same, which gives updates of absent IDs for free. |
| Backup part | Its segment's index | Replayed on the part's rows, at the pinned snapshot. |

Patches are idempotent, but filters are not: after "color 1 becomes 2" and "color 0 becomes 1", a replay changes the wrong rows. Flushes, folds and rewrites therefore read attributes
exactly as of their transaction, whereas they may read deletes at any later index. A checkpoint and a compaction of the tail keep the two versions that an open flush needs.

A fold writes the segment's whole attribute columns into version 2 of the bitmap file. Replication, repair, scrubbing and garbage collection needed no change, and no vector is rewritten.
A filtered scan evaluates the columns as before, and then the updated rows of the probed lists one by one, only if an update names a field of the filter.
A search without a filter and attributes uses no overlay unless a delete by filter is pending. Without edits, a request tests one counter.

A delete by filter also removes an imported row whose *stored* row matches, but a fold or merge forgets those IDs. While an import that began on a nonempty collection is open,
the coordinator therefore lists the matches first. The log accepts the list unless an edit since has named a field of the filter or an import was published, and records the IDs as deletes.

## Options that were not built

None of these was measured.

- **Replaying edits on tail rows when they are read.** Without `auto_compaction`, the history could then never be trimmed.
- **A file of only the updated rows.** Folds would be cheaper for huge collections, but filters would stay on the slow path until a merge.
- **A hash index of patches in the history.** A filtered scan would need the ID of each probed row, where the overlay has a mask.

## Measurements

`bench/time_updates.py`: 3 nodes, the searcher and the feed on 3 cores of a machine with a load average of 70 to 120. Rows have 16 dimensions and two attributes.
The feed reached 10,005 to 10,016 changes per second in every run, in requests of 500. Times are in ms, through the Python client.

| | 10,000 rows | 1M rows, three runs |
|---|---|---|
| Search without a filter, idle: median; p99 | 1.1; 2.1 | 1.8, 2.1, 2.0; 15, 13, 12 |
| The same beside the feed | 1.2; 7.6 | 3.5, 2.5, 2.6; 23, 16, 16 |
| Search with a price filter, idle | 1.6; 3.4 | 3.1, 4.1, 4.1; 23, 18, 19 |
| The same beside the feed | 2.1; 12.6 | 13.1, 10.0, 10.1; 52, 39, 40 |
| Update of 1 row, median | 2.0 | 4.9, 3.0, 2.3 |
| Update of 10,000 rows | 146 | 176, 141, 123 |
| Update by filter of 0.1% of the rows | 2.9 | 7.8, 3.6, 1.9 |
| Delete by filter of 0.1% | 3.8 | 18.4, 15.7, 1.5 |
| Update by filter of all rows | 2.3 | 28, 3.5, 1.7 |
| The slowest filtered count after that | 7.9 | 463, 368, 492 |

### Filters on an updated attribute

Beside the feed, a search with a price filter was the call that lost the most. A profile showed half of the nodes' time in `RowMatcher::EvaluateWords`: each updated row
of a probed list cost three dependent cache misses. The matcher now finds the records of up to 1,024 rows before it reads one. It also skips the rows that fail a conjunct
which no update names, since the columns decide those. The first filter below gains only from the former.

The nodes' CPU time per search in ms, on 1M × 16 rows with 200,000 unfolded price changes, alternately:

| Filter | Before | After |
|---|---|---|
| `price` < 20 (2.6 before the updates) | 12.3, 15.6, 12.2 | 7.1, 6.1, 6.9 |
| That and a tenth of the sellers | 88, 102, 101 | 14.3, 12.6, 12.1 |
| None | 0.9, 1.3, 0.9 | 1.5, 1.4, 1.0 |

`bench/time_updates.py` then ran with the nodes, etcd and both clients on only 2 cores, which they shared with builds, at a load average of 180 to 230. The feed reached 9,970 to 10,020 changes per second.

| Median; p99, in ms | 10,000 rows | 1M rows, three runs | 1M rows before the change, one run |
|---|---|---|---|
| Search without a filter, beside the feed | 2.2; 11 | 4.2, 5.5, 3.7; 39, 62, 34 | 4.7; 39 |
| Search with a price filter, idle | 1.8; 10 | 3.7, 3.9, 4.2; 27, 35, 35 | 5.4; 30 |
| The same beside the feed | 3.3; 15 | 18, 25, 13; 97, 135, 83 | 22; 125 |
| A request of the feed | 15; 38 | 28, 35, 21; 93, 141, 91 | Not measured |

The gain is within the noise of these runs. At 1M rows they miss the goals of 80 ms for the filtered search and 50 ms for a write. No idle machine, and no other dimension, was measured.

## Tests and a wrong guess

`EditSimulationTest` passed seeds 0 to 799. Three defects were tried against it: reading segments at the latest index, the same for the tail, and an early search across a delete by filter. Each failed it within 30 seeds.

Its first model was wrong, and failed within ten seeds in every shard. When a delete matched only the imported row of an ID, it kept the stored row.
The import ranks before the delete, so it has replaced that row, and the ID is absent.

`tests/faults/test_catalog_faults.py` runs these writes on real processes, beside jobs, while the leader is paused, the controller killed, the leader's disk wiped and all nodes restarted.
With one writer the states are known, so its check needs no clock. It failed, as it must, when its replays of old writes were sent without their sessions.

## Open

- An import's edits stayed in memory, so 200 s of a feed of 10,000 changes per second failed it. They have since [moved to files](bug-updates-fail-long-import.md).
- A fold rewrites the attributes of every segment with an update, at least once per 16 MB of updates. At billions of rows with uniform updates, that is too often.
- A worker keeps a segment's original columns beside the folded ones and their encoding, until a merge.

Versions and overlays have since stopped copying records; see [the memory of updates](memory-of-updates.md).
