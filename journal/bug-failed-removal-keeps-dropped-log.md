# A dropped collection's log stays after one failed removal

**Found by** an independent model-run test of the core. Release `0695b4c` has the bug too.

**Symptom.** If unlinking fails during a drop, as with `EMFILE` or `EIO`, `logs/ID` and its rows stay on the node until it restarts.

**Cause.** `LogStorage::Run` tried once to remove the directory. So did `LogService::DeleteLogFiles`, for a drop that the node had missed.

**Fix.** Both retry every 5 s, as the worker does for `files/ID`.

**Cost.** The log's recent entries stay in memory until the removal succeeds.

**Test.** `ReplicatedLogTest.RetriesAFailedRemovalOfDroppedLogs` fails without the fix, for both directories.
