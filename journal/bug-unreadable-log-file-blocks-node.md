# An unreadable log file blocks its node for good

**Found by** an independent model-run test of the log.

**Symptom.** Reads of one log file return `EIO`, and the node restarts. After 40 s with a repair delay of 3 s it is unready and nothing is rebuilt,
although two replicas are intact and a fourth node is spare.

**Cause.** The load is retried forever instead of treating the error as corruption. The node keeps its lease, so `RepairLog` never replaces it.

**Fix.** After two equal read errors of a file that opens, the node asks the other replicas whether it could recover with an empty disk. If so, it moves
its files to `logs/ID/unused-*` and recovers from them. Treating `EIO` as corruption at once was rejected: a transient error on two machines,
as from shared storage, would turn into two lost disks. The node keeps retrying in that case.

**Tests.** `FileReviewTest.SetsAsideAnUnreadableFile`; `KeepsUnreadableFilesThatTheLogNeeds` guards the rejected design.

**Cost.** The moved files keep their space until the collection is dropped or an operator deletes them.
