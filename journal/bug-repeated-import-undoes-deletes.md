# Repeating an import whose job had failed undid deletes

**Found by** reading, in a model-run test of the connectors. The test below reproduced it.

**Symptom.** `sivf-import` printed "Repeat the import to resume it". If its job had failed or expired, the repetition silently ranked anew, and restored the rows that were deleted since the first run.

**Cause.** The record of writes ends with its job, and the importer treated a state file with such a job as absent.

**Fix.** The repetition starts again only if the collection has no row and has never been written, or if `--job` still holds the rank. Otherwise it is refused until the state file is deleted.
That file remains after any failure of the job. The first fix kept it only after a retryable one, and a model-run test then revived rows after lost workers and a cancellation.
It also did so after a `chmod`, which now gives the new job the open one's rank. A second job that keeps the record for every import would double the records, and fail at the same limits.

**Test.** The tests named `test_repetition_after_*` in `tests/python_client/test_model_switch.py`.
