# 64 uploading imports block compaction and the first training

**Found by** an independent model-run test of storage.

**Symptom.** After 64 `POST /imports`, `/compact` gets 429, and a tail of 25,000 rows is not trained. The uploads expire only after an hour.

**Cause.** Uploads count toward the same limit as the other jobs (`src/metadata/job_edits.cc`).

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/storage/uploading_imports_block_all_jobs.py`, expected to fail.
