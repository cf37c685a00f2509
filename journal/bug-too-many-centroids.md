# A backup with too many centroids cannot be restored

**Found by** an independent model-run test of unusual inputs.

**Symptom.** An import over HTTP publishes 1,048,577 centroids. `sivf backup` succeeds, and `sivf restore` refuses the result.

**Cause.** Only the command line checked the limit on lists.

**Fix.** The commit gets 400. A restore of such a backup from release 0.4.0 ignores its centroids, and a new model is trained.

**Test.** `test_import_of_more_centroids_than_a_restore_accepts_is_refused`.
