# `sivf ready` failed for nodes of 0.1.0

Found by an independent model-run test of commit b2f3bbe.

**Symptom.** The command failed for ready nodes, so the documented upgrade could not begin.

**Cause.** It requests `/readyz?for=restart`, and 0.1.0 refuses unknown query parameters.

**Fix.** After a 400 it requests plain `/readyz`. Such a node does not check etcd's quorum.

**Test.** `test_ready_command_uses_plain_readyz_if_the_parameter_is_refused` in `tests/test_command_failures.py`.
