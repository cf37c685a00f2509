# A row count kept deletes that a forced recovery had discarded

**Finder.** A model-run test of the system's limits.

**Symptom.** A worker counted after a delete, and was paused while `sivf node recover` discarded that delete. It then reported 4,700 rows for good, and `/scan` returned 5,000.

**Cause.** `RowCounter` extended its cached dead rows to any later index, also to one of another history.

**Fix.** The cache is used only within one history number. The other caches were checked: overlays have that number in their key, files have unique names, and layouts are keyed by the index of their commit, which no two histories share unless both have that commit.

**Cost.** One full count per worker after a recovery.

**Test.** `RecoveryFenceTest.RowCountForgetsADiscardedDelete`.
