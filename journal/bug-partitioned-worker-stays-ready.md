# A partitioned worker stays ready

**Found by** an independent model-run test of the core.

**Symptom.** A node without a log replica reaches only etcd. After 20 s `sivf ready` still succeeds, and stopping the next machine makes segments
unavailable.

**Cause.** Only a replica repeats its read index after it has first caught up.

**State.** Open. No fix was attempted. The check for a restart could obtain a fresh snapshot of each collection.

**Test.** `tests/known_bugs/history/partitioned_worker_stays_ready.py`, expected to fail.
