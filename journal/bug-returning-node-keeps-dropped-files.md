# A returning node keeps dropped files beyond 2,048 ranges

**Known from** [the design of the catalog's copies](catalog-copies.md), and reproduced by a model-run test on real processes. The trigger is fixed; the limit is **open**.

**Symptom.** While a node is down, a collection is dropped, and 2,700 others are created and dropped. If three requests create each at once, the node
keeps the first collection's files after its return. With one request each, it deletes them.

**Cause.** `DroppedIds` forgets the oldest ranges beyond 2,048, and the node cannot tell a forgotten drop from a collection that etcd has lost.
A creation that loses a race also consumes an ID, which is never dropped and so separates two ranges: in one run, 2,401 drops formed 2,043 ranges.

**Fix.** A process assigns the ID of a refused write to its next creation. The store reports a refusal only if no copy of the request can have applied, and the ID must also be
absent from the next view. The ID of a write with an unknown outcome is never reused. The script `returning_node_keeps_dropped_files.py` passes with this.

**Open.** Over 2,048 ranges still arise from as many live collections between dropped ones, processes that create collections, or writes with an unknown outcome.

| Further fix | Trade-off, by reasoning |
|---|---|
| Move the oldest ranges to further keys, which only a node with unknown files reads | It removes the limit. etcd then grows with each range. |
| Delete all files that the catalog does not list | Unsafe: a loss of etcd's data would delete collections. |

**Tests.** `ClusterDirectoryTest.RefusedCreationsSeparateNoRangesOfDroppedIds` finds 23 ranges without the fix, and at most 3 with it.
The last check of `CatalogRecoveryTest.ReturningNodeDeletesFilesBeyondTheRangeLimit` shows the limit, and is expected to fail.
