# Imports with a supplied job reported unstored rows, or cancelled it

**Found by** a model-run test of the connectors.

**Symptom.** Two `sivf-import --job` commands with one job both printed "Imported 100000 rows", and one stored none. A repetition with another option, or after a `chmod`, cancelled the job, so the export had to be repeated.
A resumed one exited with 1 after publishing, because the application had written some of its IDs, as it must.

**Cause.** The supplied job both held the rank and received the parts. Equal part indexes replaced each other, and a second commit succeeded whatever its `part_count`.

**Fix.** Each upload has [its own job](model-switch.md#the-rule) with the supplied rank. Concurrent commands store all their rows, and one that starts after a publication is refused.
A commit with another `part_count` than the first gets 409. A resumed import with a supplied job no longer compares its files with the stored rows.

A model-run test of that fix found that cancelling the supplied job no longer stopped the import, and that a supplied job with parts succeeded without them. A cancellation now fails the uploads, though an expiry does not,
and a job either takes parts or holds a rank. The supplied job still shows no upload's progress or failure; `sivf jobs` lists those.

**Tests.** `test_concurrent_imports_with_one_job_store_both_inputs`, `test_commit_with_other_options_than_the_first_is_refused` and `test_repeated_import_keeps_the_rank_of_its_supplied_job` in `tests/python_client/test_model_switch.py`.
