# Upserts during a restore displace the backup's centroids

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After 20,000 upserts during a restore, the restored rows have a second model and no shards, searches are routed per segment, and later backups lack the saved centroids.

**Cause.** The upserts start a first training. An import's model becomes current only if there is none.

**Fix.** Before it builds its segments, a restore with centroids makes its model current, and rewrites the segments of other models with the steps of a retraining. No reader sees that, and no other job runs meanwhile.

**Rejected.** Deferring the first training would fill the tail during a long restore. A rewrite after the publication would have to be resumed after a failover, and leave mixed routing until then.

**Cost.** The rows that were flushed during the restore are rewritten once.

**Test.** `test_model_that_writes_have_trained_does_not_displace_the_saved_one`.
