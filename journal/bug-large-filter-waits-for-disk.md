# A search with over 256 filter values hangs while the coordinator's disk is stalled

**Found by** an independent model-run test of search.

**Symptom.** With `fsync` stalled and 20 collections written, a search with 300 filter values and `timeout_ms` 1,000 got no response for the whole 20
s. With 200 values it took under 10 ms.

**Cause.** A large filter is compiled on `disk_executor` without a deadline, and each collection's log sync occupies one of its 16 threads.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/search/filtered_search_hangs_on_stalled_disk.py`, expected to fail.
