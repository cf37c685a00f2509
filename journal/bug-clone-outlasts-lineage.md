# A clone's log was accepted after more than 32 elections

**Known from** [the fix for diverged logs](bug-diverged-log-is-accepted.md), and reproduced on real processes by the model that then fixed it.

**Symptom.** A stopped cluster is copied, and both take writes in epoch 2. After 34 restarts of the original, one node starts with the clone's directory.
It became ready, and served 20 of 40 acknowledged rows and all 20 rows of the clone.

**Cause.** The two lineages share no epoch, so entries matched by epoch and index alone.

**Fix.** A node that sends entries still has the configuration at their position, however old. `LogBatch.previous_leader_nonce` takes the random number of
the preceding entry's epoch from it. The recipient compares that number, and those of the batch's configurations, with its committed ones, and refuses a conflict.
A sender that no longer has the entries sends a checkpoint, which replaces the whole state. The node now answers 503 and logs the cause (two of two runs).

| Option | Verdict, by reasoning |
|---|---|
| A longer lineage | It only moves the limit, and each read index transfers two. |
| Set aside all files that are older than the lineage | An intact replica that was down for long would lose its vote, although the log may need it. |
| Compare with `GetCommittedConfiguration` | A peer's later configuration has replaced the clone's by then. |

**Remaining.** The node loads the clone's files and applies their committed entries before the first batch arrives. It then stays unreadable until an operator
replaces the directory or a checkpoint arrives. Entries that its disk does not mark as committed are not compared. Older releases send no number.

**Cost.** 5 bytes per batch between nodes. The files are unchanged.

**Tests.** `FileReviewTest.CloneServesNoReadsAfterItsEpochHasLeftTheLineage`, which fails for 7 of 8 seeds without the check, and `HistoryTest`.
