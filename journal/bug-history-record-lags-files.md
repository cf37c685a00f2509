# A worker's history record lagged its files

**Finder.** A model-run reading of [the quarantine's design](quarantine.md#what-remains).

**Symptom.** A worker without a log replica crashes within a second of writing a segment, and the cluster continues on another history. The worker then collects that segment as garbage, instead of setting it aside.

**Cause.** Only the garbage collector, which runs once per second, extended the record of the history to which the files belong.

**Fix.** A task extends the record to its owner's index before it responds, if this process has written a file of that owner or a later one.
Setting aside every unassigned file above the record was rejected: any crash during a merge would pin all of the node's files.

**Cost.** One sync of a small file per transaction and worker now precedes the response, and replaces that of the collector. It was not measured. A failed write of the record does not fail the task.

**Test.** `OperationsTest.HoldersRecordTheHistoryOfASegmentBeforeItsCommit`.
