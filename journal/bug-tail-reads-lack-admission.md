# Legal filters and gets block a node's other searches

**Found by** an independent model-run test of the API.

**Symptom.** 200 searches with an `or` of 1,000 clauses over 19,000 tail rows blocked another collection's searches for over 80 s. 4,000 single-row
gets over 1,000,000 tail rows took 20 s, and none got 429.

**Cause.** Admission charges a filter's bytes and a get's result, not their pass over the tail. Queued work does not check its deadline when it starts
or while it scans, so all expired work runs.

**Fix.** Admission charges the clauses beyond the eighth per tail row and scanned row. A filtered scan of the tail runs in slices of 524,288 clause
evaluations, each of which queues again and checks the deadline. `RunQueryChunks` checks the deadline again when a chunk leaves the queue. Gets pass
through `TailPassQueue`: one pass per thread and collection, and 429 beyond 256 million queued rows per thread.

A deadline check inside the scan was considered instead of slices. It would let a search with a timeout of 60 s hold a thread for that long.

**Result.** The other collection answered 0.1 s after the burst of filters, of which 191 got 429 and 9 got 504. Of the 4,000 gets, 601 succeeded and
the others got 429 within 4.2 s, and all 29 other searches succeeded.

**Cost.** Searches with many clauses are large searches, so they may queue. The speed of ordinary searches and gets was not measured.

**Tests.** `CostlyRequestTest`, `SearchCostTest.ChargesManyClausesPerTailRow`.
