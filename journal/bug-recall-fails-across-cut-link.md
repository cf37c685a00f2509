# `POST /recall` gets 503 across one cut link

**Found by** an independent model-run test of the core.

**Symptom.** Without `vectors`, the request fails on a node that cannot reach the first holder of a segment, although searches succeed.

**Cause.** `SampleStoredRows` calls only the first holder that has a lease.

**Fix.** It pings the live holders, and prefers those that answer within 1 s and have no stalled disk. If a call still fails, it repeats the
sampling with other holders. A timeout per call would instead have failed the request on slow disks.

**Cost.** One ping per holder, and up to 1 s while a live holder is unreachable. A link that is cut after the ping can still fail that one request.

**Tests.** `OperationsTest.RecallSamplesStoredRowsAcrossACutLink` and `RecallSamplesStoredRowsIfOneHolderReturnsAnError`, which both fail without the fix.
