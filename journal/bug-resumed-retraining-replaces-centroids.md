# A resumed automatic retraining replaced supplied centroids

**Found by** an independent model-run test of the core.

**Symptom.** An import with centroids was committed during an automatic retraining, and the controller restarted. Both jobs succeeded, and the
centroids were gone.

**Cause.** The next controller ran the import first, by its lower ID. Only the submission of a retraining checked for supplied centroids.

**Fix.** An automatic job is marked, and does no training if the collection has supplied centroids when it runs.

**Cost.** One optional field of a job.

**Test.** `SuppliedCentroidsTest.ResumedAutomaticTrainingKeepsThem`.
