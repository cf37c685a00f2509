# Repeated requests got 400 after a drain

**Found by** an independent model-run test of the core.

**Symptom.** After `replication_factor` was lowered from 4 and one of four nodes was drained, a repeated `PUT` and the retry of an applied `PATCH` got
400, which claims that no copy was applied.

**Cause.** The coordinator compared the factor with the present workers before it looked for the collection or the sequence number.

**Fix.** That check is omitted for an existing collection, and for an update that its session answers.

**Test.** `ShrunkClusterRetryTest.AppliedRequestsSucceedAgainAfterADrain`.

**Regression.** An independent model-run test of the fix applied a factor of 5 on three nodes, with an unknown session during an upgrade. Updates omit
their session then, so the exemption now requires upgraded nodes (`test_unknown_session_skips_no_check_during_an_upgrade`).
