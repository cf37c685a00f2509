# A feed of updates failed a long import

**Known from** [the design of updates](attribute-updates.md), and reproduced by a model-run test on real processes.

**Symptom.** An open import failed after 64 MB of updates, which is 200 s of 10,000 price changes per second, or after 257 updates by filter.

**Cause.** The edits since an import's rank stayed in the edit history of every node, until overlays applied them to the published segments.

**Fix.** At 32 MB, or 256 updates by filter, the controller moves them to a file of the import's record. Replication, repair, drains and garbage collection of such files needed no change.
Before the publication, each worker folds the files into the bitmaps of its imported segments, one file at a time. Under the locks, it folds the rest up to the transaction.

- A row that a later delete by filter removes must still replace the stored row. So the segments have two sets of bitmaps: one decides what they replace, and one is published.
- A spill can fall between the lock and the commit of an import that had none. The log then refuses the commit, and the next attempt folds.
- [The check of rows that are read later](model-switch.md) replays the edits on each part. Of spilled edits, it has only the tested fields and the first update of one of them, which refuses all later parts.
- The limit on unspilled writes by filter is 64 times higher, since 256 of them can arrive faster than a spill takes. It is in the log, so old entries have their outcomes.

| Option, by reasoning | Why not |
|---|---|
| Always fold at the publication | It needs no refusal of the commit, but one update would make each import rewrite its attributes under the locks. |
| Let overlays read the files after the publication | The first searches would wait for hours of updates, and an overlay keeps every version. |
| Read the files for each uploaded part | An exact check, at up to 32 GB per part. |

**Cost.** Each holder reads every file, and searches each ID in each of its segments, which takes as long as the folds of that feed. An import without `rows_precede_job` is refused more readily from 32 MB on, where it failed from 64 MB on.
The limit is now 1,024 files, or about a billion price changes. A restoring collection gains the same room.

**Measured.** On three local nodes of a loaded machine, 4 million price changes arrived in 42 s beside an open import of 20,000 rows, none slower than 0.7 s per 10,000. The import then took 17 s, and all prices equalled a model. One run.

**Tests.** `tests/test_import_beside_updates.py`, `SpillReleasesEditsAndRefusesSegmentsThatNeedThem`, and `ImportReplayTest` with every spilled prefix.
A test that expected 429 for a restoring collection's 257th update by filter now expects the effects of 300 in the restored rows; `RestoreRecordTest` still covers the refusal.
`EditSimulationTest.ImportsOutlastTheEditHistoryAndReadRowsLater` spills every ten edits under random faults, and half of its imports lack `rows_precede_job`.
