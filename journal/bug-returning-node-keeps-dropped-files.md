# A returning node keeps dropped files beyond 2,048 ranges

**Known from** [the design of the catalog's copies](catalog-copies.md), and reproduced by a model-run test on real processes. **Open**; no fix was attempted.

**Symptom.** While a node is down, a collection is dropped, and 2,700 others are created and dropped. If three requests create each at once, the node
keeps the first collection's files after its return. With one request each, it deletes them.

**Cause.** `DroppedIds` forgets the oldest ranges beyond 2,048, and the node cannot tell a forgotten drop from a collection that etcd has lost.
A creation that loses a race also consumes an ID, which is never dropped and so separates two ranges: in one run, 2,401 drops formed 2,043 ranges.

| Fix to try | Trade-off, by reasoning |
|---|---|
| Reuse the ID of a creation that etcd has certainly refused | It removes this trigger, but not the limit. An ID whose write has an unknown outcome must not be reused. |
| Move the oldest ranges to further keys, which only a node with unknown files reads | It removes the limit. etcd then grows with each range. |
| Delete all files that the catalog does not list | Unsafe: a loss of etcd's data would delete collections. |

**Test.** `CatalogRecoveryTest.ReturningNodeDeletesFilesBeyondTheRangeLimit`, whose last check is expected to fail. The run on real processes took 78 s.
