# A job that succeeded is reported as 404

**Found by** an independent model-run test of recorded histories.

**Symptom.** `POST /train` gets 404, which means not applied, if 128 other jobs finish while its node is paused.

**Cause.** A collection keeps 128 finished jobs, and the waiting call passes on the NotFound for an evicted one.

**Fix.** The waiting call answers 500 `UNKNOWN`, as a write with a forgotten sequence number does. It is not retryable, since a retry without a session
would run the job again. `GET /v1/jobs/{id}`, and a wait that overlaps a drop, still get 404.

**Test.** `RoutesTest.ReportsAnUnknownOutcomeIfAnAwaitedJobHasExpired`.
