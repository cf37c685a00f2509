# Commands that depended on discarded entries entered the recovered log

**Finder.** A model-run test of client histories.

**Symptom.** Two cut-off replicas acknowledged a new attribute, which a forced recovery discarded. Upserts that waited on one of them were encoded with that attribute, and were acknowledged by the new history.
A flush then mixed two types in one column, and a backup could not be restored.

**Cause.** A command is derived from a snapshot, on the assumption that later states extend it. The proposer sent its queue to the leader of any later history.
By reading, a controller could likewise commit files that were built from discarded entries, since a recovery keeps its token and its transactions.

**Fix.** A command stays in the history of its snapshot. The proposer fails its queue when the history changes. A write or an import part that was suspended after its snapshot checks the history before it is appended.
A controller's term ends with its history, so the next claim aborts the open transactions.

A history number in each command was rejected: a leader accepts only proposals of its own epoch, so the check on the proposing node suffices, and the log's format stays the same.

**Cost.** Such requests get 503, and running jobs resume as after a failover.

**Tests.** `WriteOfTheFormerHistoryDoesNotEnterTheNewOne`, `PartOfTheFormerHistoryDoesNotEnterTheNewOne` and `TransactionOfTheFormerHistoryIsNotCommitted`.
