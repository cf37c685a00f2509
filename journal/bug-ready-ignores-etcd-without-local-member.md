# `sivf ready` ignored etcd's members on a node without a local one

**Found by** a model-run test of the operator's tools.

**Symptom.** With `--local-etcd-endpoint none` and one member down, `sivf ready` succeeded. Stopping the next member then ended etcd's quorum.

**Cause.** The exception dated from when the check meant that this machine may stop. It now means that [any machine may](bug-ready-while-another-node-is-down.md).

**Fix.** Every node checks that etcd can spare a voter.

**Cost.** One read per member and call of `sivf ready` on such a node.

**Test.** `test_ready_command_checks_etcd_on_a_node_without_a_local_member`.
