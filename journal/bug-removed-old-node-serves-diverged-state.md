# A removed node of an earlier release returns and serves a diverged state

**Found by** an independent model-run test of storage.

**Symptom.** The last old node is removed and stopped, an import with `rank_job_id` is logged, and the node starts again. It is ready, and its complete
searches lack a whole import.

**Cause.** A removed node that is down does not delay new commands, but nothing kept it from applying them later.

**Fix.** Requests for a read index, for entries and for checkpoints say that their sender has state version 2. Others are refused unless some node of
an older release is not removed. A request to activate or drain the removed node is refused too.

**Rejected.** A mark in the manifest, set by the first command of version 2, needs a list of all such fields, and lags on a replica that is replaying.

**Corrections.** An independent model-run test of this fix found two faults. A removed old controller kept its role although it could read no log, so no job
ran; upgraded nodes now replace it (`ReplacesARemovedControllerOfAnOlderRelease`). That alone failed: a training then waited to install its model on that node.
Trainings now skip removed nodes, and a removed node reads the log until it has been down, so that its drain proceeds as before. And the refusal of the activation was a 503, so `sivf node activate` failed
over to the old node, which accepted; it is now a 400.

**Later.** An old node that joined under a new ID, or that received its own activation, still opened the upgrade again; see `bug-older-node-joins-after-upgrade.md`.

**Cost.** A removed old node that never stopped also answers 503 once the log replicas have restarted.

**Test.** `test_removed_node_of_an_older_release_reads_nothing_after_the_upgrade` in `tests/compatibility/test_rolling_upgrade.py`.
