# A removed node of an earlier release returns and serves a diverged state

**Found by** an independent model-run test of storage.

**Symptom.** The last old node is removed and stopped, an import with `rank_job_id` is logged, and the node starts again. It is ready, and its complete
searches lack a whole import.

**Cause.** A removed node that is down does not delay new commands, but nothing kept it from applying them later.

**Fix.** Requests for a read index, for entries and for checkpoints say that their sender has state version 2. Others are refused unless some node of
an older release is not removed. A request to activate or drain the removed node is refused too.

**Rejected.** A mark in the manifest, set by the first command of version 2, needs a list of all such fields, and lags on a replica that is replaying.

**Remaining.** An old node that joins under a new ID, or that receives its own activation, opens the upgrade again. Neither was tested.

**Cost.** The last old node answers 503 from its removal on, even if it never stopped.

**Test.** `test_removed_node_of_an_older_release_reads_nothing_after_the_upgrade` in `tests/compatibility/test_rolling_upgrade.py`.
