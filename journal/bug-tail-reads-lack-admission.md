# Legal filters and gets block a node's other searches

**Found by** an independent model-run test of the API.

**Symptom.** 200 searches with an `or` of 1,000 clauses over 19,000 tail rows blocked another collection's searches for over 80 s. 4,000 single-row
gets over 1,000,000 tail rows took 20 s, and none got 429.

**Cause.** Admission charges a filter's bytes and a get's result, not their pass over the tail. Queued work does not check its deadline when it starts
or while it scans, so all expired work runs.

**State.** Open. No fix was attempted yet.

**Tests.** `tests/known_bugs/api/filter_with_many_clauses_blocks_all_reads.py`, `tests/known_bugs/api/small_gets_block_searches_without_admission.py`,
expected to fail.
