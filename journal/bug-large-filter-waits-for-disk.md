# A search with over 256 filter values hangs while the coordinator's disk is stalled

**Found by** an independent model-run test of search.

**Symptom.** With `fsync` stalled and 20 collections written, a search with 300 filter values and `timeout_ms` 1,000 got no response for the whole 20
s. With 200 values it took under 10 ms.

**Cause.** A large filter is compiled on `disk_executor` without a deadline, and each collection's log sync occupies one of its 16 threads.

**Fix.** The filter is compiled on the query threads, and the search waits for it only until its deadline. The compilation owns its inputs, and is
dropped if it has expired in the queue. The search then took under 10 ms during the stall.

**Not changed.** Large writes are still encoded and applied on the disk threads. A search that awaits such an entry is refused at its deadline.

**Tests.** `CostlyRequestTest.LargeFilterNeedsNoDiskAndEndsByItsDeadline`.
