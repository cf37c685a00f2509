# 64 uploading imports block compaction and the first training

**Found by** an independent model-run test of storage.

**Symptom.** After 64 `POST /imports`, `/compact` gets 429, and a tail of 25,000 rows is not trained. The uploads expire only after an hour.

**Cause.** Uploads count toward the same limit as the other jobs (`src/metadata/job_edits.cc`).

**Fix.** Compactions, trainings and backups each have 8 slots beyond the limit. The command says that it may use one, and does so only once every node
is upgraded, so old log entries replay unchanged. A lower limit for imports would need no new field, but would refuse what works today.

**Cost.** One optional field in `SubmitJob`. The old limit applies during a rolling upgrade.

**Test.** `JobLimitTest.UploadingImportsBlockNoOtherKindOfJob`.
