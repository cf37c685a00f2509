# A restore during a rolling upgrade fails over to 0.1.0 and undoes writes

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With two of three machines upgraded, `sivf restore` exited with 0. All 100 deletes sent after the job's creation reappeared, and all 100
upserts were overwritten.

**Cause.** An upgraded node refuses the import with a retryable status, so the client moves on to the node of 0.1.0, whose job keeps no record of
later writes. `sivf import` and `sivf-import` make the same call.

**Fix.** All three commands always send the field `require_unwritten`, which older nodes refuse as unknown, so only a node that checks the cluster's
versions creates their job.

**Cost.** The commands of this release cannot import through a node of any older release. A program that sends no field can still reach a node of 0.1.0.

**Test.** `test_import_creates_no_job_on_a_node_of_an_older_release` in `tests/test_import.py`.
