# A killed import blocks drains for an hour

**Found by** an independent model-run test of b5c54c8.

**Symptom.** After `sivf import` was killed, `sivf node drain` waited for its parts, and nothing named the job to cancel.

**Cause.** Every upload expired after an hour, a drain reported only a count, and no call listed jobs.

**Fix.** An import may set `idle_timeout_ms`. `sivf import` and `sivf restore` cannot resume, so they set 2 minutes, which exceeds the 100 s for which they retry a call. They renew the
job every 10 s from a thread of their own, because a renewal between reads stops with a slow read or upload. The default stays an hour: `sivf-import` resumes within it, and
other programs do not renew. A drain reports `blocking_job_ids`, and `GET /v1/jobs` and `sivf jobs` list and cancel jobs.

**Cost.** An importer that is suspended for 2 minutes fails, and publishes nothing. An upload appends one more log entry per 10 s.

**Tests.** `DrainNamesTheUploadAndEndsWithItsIdleTimeout`, `ImporterTest.RenewsTheJobWhileAReadBlocks`, `tests/test_jobs.py`.
