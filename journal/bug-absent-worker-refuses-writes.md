# Writes got 429 while fewer workers than `replication_factor` were live

**Found by** a review of the known issues against "reads and writes continue while any one node is down".

**Symptom.** One of three nodes is down, and `replication_factor` is 3. Upserts get 429 once the tail fills the memory budget, and deletes once the change history is full.

**Cause.** Every flush, fold and spill of an import's record required `replication_factor` live workers. Only a full disk could be left out.

**Fix.** Work on which writes depend needs only two workers: a flush that a node has requested for its memory or whose tail has a quarter of its limit, with the first training, and an urgent fold or spill.
Other work still waits, so a short restart usually changes no holder, and `/compact` still fails. Repair adds the missing copies when the worker returns.

The first version tested the worker count once, before a flush. A crashed worker that still had its lease passed that test, and `CompactionTest.FailsWhenReplicationFactorExceedsTheWorkers` failed.
A model-run test of the log then found that only requested flushes were covered. From a memory budget of about 6 GiB, the tail's own limit of 1.5 GiB comes first, and requests nothing.

**Cost.** Those segments have two copies meanwhile, and count as under-replicated. Flushed rows had no more in the log. An urgent fold removes the absent holder from its segments,
as it already did when a spare worker existed, so that worker may have to fetch them again.

**Tests.** `TailBudgetTest.LoadContinuesWithFewerWorkersThanTheReplicationFactor` replaces the expected failure. `AbsentWorkerTest` covers deletes and the tail's limit.

**Changed tests.** Three cases of `TailBudgetTest` used the absent worker to obtain tails that cannot be flushed. They now also turn off `auto_compaction`, with the same
workloads and limits, and are named `*ThatCannotBeFlushed*`.
