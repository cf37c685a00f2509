# A drain and a concurrent increase of `replication_factor` are both accepted

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Three active workers remain for a factor of 4, so compaction stalls.

**Cause.** The `PATCH` checks etcd and writes to the log, and the drain checks the log and writes to etcd. Neither checks again after its write.

**Fix.** After it has stored its state, a drain fences every log and checks the factors again. If one has grown too large, it activates the node and
answers 503; a retry gets 400. A `PATCH` reads the index of the last fence before it counts the workers, and the log rejects it after another fence, upon which
it counts again. So the log orders the two.

**Rejected.** A `PATCH` that checks again and restores the former factor could overwrite another client's acknowledged setting.

**Remaining.** If the drain's coordinator fails between the two steps, the node stays draining although no request was acknowledged; `sivf node activate`
undoes that. Before all nodes have state version 2, only the drain checks again.

**Cost.** One log entry per collection when a drain starts, and the field `UpdateSettings.restart_index`.

**Test.** `RemainingNodesTest.RefusesADrainOrAConcurrentIncreaseOfTheFactor`.
