# `sivf up` waited for an etcd member that had exited

**Found by** a model-run test of the operator's tools.

**Symptom.** Started while etcd's leader was shutting down, it failed after 61 s with "etcd has lost its quorum".

**Cause.** It counted that member as running, and the verification of the stores then polled until the deadline.

**Fix.** When too few members serve, it plans the restart again.

**Test.** `test_up_restarts_a_member_that_exits_meanwhile`. One run failed on 0.4.0 in 3 of 7 tries, so it has three.
Pausing the followers before the leader's SIGTERM was meant to make it deterministic, but failed in none of 8.
