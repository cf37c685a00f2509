# A retried write reported a later version

**Finder.** The design of [attribute updates](attribute-updates.md) listed it as open.

**Symptom.** A delete by filter is applied, a matching row is upserted, and the delete is retried. The retry reports a `snapshot_version` above the upsert's, although that row survives.

**Cause.** A retry is a log entry of its own, and the session table did not know where the original was applied.

**Fix.** The table stores the log index beside the digest of each write, also in checkpoints. A node that applies a retry maps its index to the original one, which the coordinator returns.

**Cost.** Up to 2 MiB more per collection in memory, and less in a checkpoint, whose indexes are varints.

**What remains.** The index is unknown for writes in checkpoints of earlier releases, and for writes without a nonce in their sessions. Their retries report their own version.

**Tests.** `test_retry_reports_the_version_of_the_applied_copy`, and `SessionTableTest.FindsTheIndexOfAWriteAlsoAfterARestore`.
