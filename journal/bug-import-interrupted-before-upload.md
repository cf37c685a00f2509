# Repeating an import that ended before its upload undid deletes

**Finder.** An independent model-run test of the operator's tools.

**Symptom.** `sivf-import` is killed while it opens or checks its files, and rows are deleted. The repetition exits with 0, and all 100 deleted rows are back.

**Cause.** The state file was first written after the check, because a resumed import skips that. So nothing named the first job, which had the record of the deletes.

**Fix.** The state names the job from its creation on. Such a state has no `status_digest`, so a repetition inherits the job's rank and checks the rows again. Ctrl-C and retryable errors keep the job, as they do in the upload.

Before the files are opened, there is no digest of the input either. A repetition then keeps the rank unless a file's status has changed since the first run began, since such rows would not precede the job.

**A regression.** The first version compared modification times, and skipped the final comparison of a resumed import. In an independent model-run test, an operator emptied the collection after the interruption,
and the repetition reported success with 0 stored rows, also for replaced files. Every run that inherits a rank now ends with that comparison, which includes one after a `chmod`.

**Cost.** An interrupted check leaves its job open for up to an hour. After an interruption while the files are opened, a run with other options keeps the first run's rank too, and one after a `chmod` counts as a new import.

**Test.** `test_repetition_after_an_interruption_before_the_upload_keeps_the_rank`.
