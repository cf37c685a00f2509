# With one node down, the memory budget refuses writes before any fold starts

**Found by** a model-run test of [the fix that counts histories](memory-of-updates.md). No release had it.

**Symptom.** With one of four nodes down and a budget of 512 MiB, updates and upserts got 429 from the 38th update of 1 MB until the repair. After 17M deletes, upserts into another collection got 429 with a limit of 0.

**Cause.** The design assumed that a fold which is due also runs. It waits for all holders until three quarters of the state's limits, which the refusal kept the history from reaching.
Deletes are never refused, so the blocked group could reach twice the limit, which left nothing to the other group.

**Fix.** From half of the limit, a write appends `RequestFold` to the logs with an overdue history. The controller then folds the earlier writes on any live holder, and after 10 s repeats a blocking rewrite step with fewer segments.
It ends no flush or import for this reason, since those cannot shrink. A group now lowers the other's limit by at most two thirds.

**Rejected.** A threshold in the controller needs no command, but one per collection must be low enough for many collections, and would then abort the rewrites of a lone one.

**Test.** `HistoryIsFoldedAroundADeadHolderBeforeItsRepair` and `HistoryOfDeletesStarvesNoOtherCollection` in `UpdateMemoryTest`.
