# With syncs of 1 s on etcd's disks, a log elects no leader

**Found by** an independent model-run test of external assumptions.

**Symptom.** After the log's leader is killed, no upsert succeeds for the 41 s observed, while etcd keeps its quorum and commits 7 to 9 claims of an
epoch.

**Cause.** A claim has a timeout of 1 s, and a write to etcd takes 2 to 4 s. A claim that commits later is discarded, and its retry and hedged copies
make etcd sync again.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/assumptions/slow_etcd_sync_blocks_log_elections.py`, expected to fail.
