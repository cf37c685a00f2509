# Retraining after growth replaces supplied centroids

**Found by** an independent model-run test of storage.

**Symptom.** A collection trained on 2,000 rows imports 40,000 with 64 supplied centroids. Within seconds, all segments use an automatic model of 205
lists.

**Cause.** `HasOutgrownModel` examines only the current model, and ignores that another has supplied centroids.

**Fix.** Growth starts no retraining while any model of the manifest has supplied centroids. The drift rule already required a single model.

**Cost.** Such a collection keeps its outgrown model until a user retrains it, or the last segment with supplied centroids is gone.

**Test.** `TrainingPolicyTest.KeepsSuppliedCentroidsBesideAnOutgrownModel`.
