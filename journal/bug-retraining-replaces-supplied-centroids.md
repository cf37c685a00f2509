# Retraining after growth replaces supplied centroids

**Found by** an independent model-run test of storage.

**Symptom.** A collection trained on 2,000 rows imports 40,000 with 64 supplied centroids. Within seconds, all segments use an automatic model of 205
lists.

**Cause.** `HasOutgrownModel` examines only the current model, and ignores that another has supplied centroids.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/storage/growth_retraining_replaces_supplied_centroids.py`, expected to fail.
