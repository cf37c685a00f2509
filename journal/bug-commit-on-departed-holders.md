# Commits named holders that had left

**Found by** independent model-run tests of storage and of operations (`removed_nodes_hold_unpublished_segments.py`,
`job_publishes_segments_on_removed_nodes.py`).

**Symptom.** During a training, `sivf node remove` printed "holds no data and can be stopped" for two workers. The job then
committed segments that only those two had, deleted the previous generation, and succeeded. 22,000 acknowledged rows were lost.
One removal and one later crash did the same.

**Cause.** A commit trusted the holders that were chosen when a segment was built, and asked them again only after a restart.
A drain counted only the manifest's segments.

**Fix.**
- Before each proposal, the controller checks that every holder of a new file is live and active. Otherwise it copies the file
  from a live holder to another worker. Without a live holder the commit fails, and the job builds again. A move whose
  destination has left is aborted. This covers bitmaps and the record files of earlier imports too, which were never confirmed.
- A drain stores its state first. When the manifests name the node no more, it asks a live node for its files of open
  transactions and unpublished jobs, and waits for those.
- The controller's view can be stale, and its proposal can be delayed. So at zero the drain appends `ReportRestart` to each log,
  which rejects commits prepared earlier and makes the controller read etcd. It then counts again.

**Rejected.** Waiting for every job that is older than the drain would hold up the removal of a dead or uninvolved node for hours,
and a stateless poll does not know the log index of the drain. Returning at once and rebuilding is safe, but makes the message false.

**Tests.** `UncommittedFilesTest` in `src/node/drain_test.cc`.

**Cost.** A drain of a live node lasts until a running job that has segments there publishes. Each poll that finds nothing appends
one entry per collection. One new RPC; a node of an older release does not serve it, so its drain waits for all open work.
