# A drain and a concurrent increase of `replication_factor` are both accepted

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Three active workers remain for a factor of 4, so compaction stalls.

**Cause.** The `PATCH` checks etcd and writes to the log, and the drain checks the log and writes to etcd. Neither checks again after its write.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/operations/drain_races_with_replication_factor_increase.py`, expected to fail.
