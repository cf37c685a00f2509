# Folds take gigabytes

**Found by** a model-run test of [the fix for the memory of updates](memory-of-updates.md), and by running that fix's cases for longer.

**Symptom.** With a budget of 1,024 MiB, one update by filter that gave 1M rows the same array took 2,042 MiB on a holder, and again after each restart.
Price changes of a 40 MB collection without a pause took 895 MiB after 40 s.

**Cause.** A fold built every record of a segment, although the overlay and the file have a shared value once. Folds also ran back to back, and each replaced bitmap file, with all attributes, stays loaded for up to 7 s.

**Fix.** A fold writes one field at a time, and copies each distinct value once. `FoldPacer` starts no fold while the files that a collection's folds have replaced in the last 7 s take over an eighth of a worker's budget.
The first case now stays at the 260 MiB of its import. The second took 743 MiB, of which the allocator may keep 512 unused.

**Cost.** If a worker's updated attributes exceed a sixteenth of its budget, folds are 7 s apart, so 16 updates by filter fit into that time. On the 40 MB collection, one client sent 97 in 25 s, and waited up to 6 s.

**Rejected.** Counting the replaced files as retained snapshots would refuse upserts, or restart reads, after every fold of a large collection.

**Test.** `FoldPacerTest`. `RandomFilterTest` compares the fold's columns with those of whole records, and `test_fold_of_a_shared_array_stays_within_the_budget` in `tests/test_update_memory.py` measures real nodes.
