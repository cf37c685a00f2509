# Writes by filter stopped at once while a segment had no live holder

**Found by** a model-run reading of the limits, and reproduced on real processes.

**Symptom.** With both holders of one segment down, the 17th update by filter, or the 65th delete by filter, got 429 until one returned.

**Cause.** The limit bounds an overlay, which keeps a bit per row and write. It counted from the oldest segment, which nobody could fold.

**Fix.** The log knows no liveness, so the coordinator adds to the write the index up to which all segments with a live holder are folded. The limit counts from there. The whole history may weigh 1,024 times as much.
An overlay that is over 256 updates by filter behind merges every 16 of them into its attributes, and forgets their versions. A read of a forgotten index evaluates its own overlay.

| Option, by reasoning | Why not |
|---|---|
| The coordinator alone enforces the lower limit | Concurrent writes would all pass it. |
| A worker refuses such a segment until it is folded | A merge that had locked it would retry forever, and keep the fold out. |
| Move the history to files, [as for an import](bug-updates-fail-long-import.md) | Not built. Searches, counts, rewrites, backups and the salvage all rely on a complete history in memory, and one that ignored the files would return deleted rows. Upserts and deletes would need the same. |

**Cost.** A returning holder evaluates the whole backlog before it answers a filtered read of that segment, and writes by filter get 429 until the fold.

**Measured.** Five local nodes had 200,000 rows, and two holders were killed. 2,000 writes by filter took 34 s, with brief refusals while the other segments were folded. A filtered count succeeded 1.3 s after the restart, and all counts equalled a model. One run.

**Open.** The history is still bounded, at 64 MB or by the memory budget, as that of upserts and deletes is. `tests/known_bugs/test_edit_limits.py` now reaches that limit.

**Tests.** `UnreachableSegmentTest` and `OverlayCacheTest.ServesEveryIndexOfALongBacklogOfWritesByFilter`.
