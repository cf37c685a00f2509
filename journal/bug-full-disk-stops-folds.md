# With `replication_factor` equal to the worker count, one full disk stops folds and then writes

**Found by** an independent model-run test of storage.

**Symptom.** With three live nodes, `replication_factor` 3 and one full disk, writes get 429 after 16 million deletes, for the whole 45 s observed.

**Cause.** The urgent fold needs `replication_factor` successful holders, although the commit accepts two.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/storage/one_full_disk_stops_folds_and_then_writes.py`, expected to fail.
