# `sivf node remove` failed behind a load balancer during an upgrade

**Found by** an independent model-run test of the fix for [requests that apply twice](bug-catalog-change-applies-twice.md), which caused it.

**Symptom.** With one node of 0695b4c behind a round-robin balancer, the command exited with "a later request has set the state".

**Cause.** The older node refused the session, so one poll stored the state without it. The next poll carried the session again, and an
upgraded node took the stored state for another client's.

**Fix.** After such a refusal the command sends no session. Its remaining polls are then as unprotected as those of 0695b4c.

**Test.** `ClientCommandsTest.DrainOmitsTheSessionAfterAnOlderNodeRefusedIt`.
