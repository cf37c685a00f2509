# The manual said that adding a node changes no answer

**Found by** a model-run test of the operator's tools.

**Symptom.** Four workers joined two, and 3 of 200 default results on 2M unchanged rows differed. With an explicit `nprobe`, none did.

**Cause.** The shard count follows the worker count, so the collection was resharded and then calibrated again. That is a new snapshot with other segments, and the hits were valid approximate results.

**Resolution.** The statement was wrong, and now covers only moves of segments. Keeping the hits would need the old shards, which leaves new workers idle, or the old calibration, which no longer ensures the recall. Neither was tried.
