# `sivf ready` succeeded while etcd had two members

**Found by** an independent model-run test of the operator's tools (`ready_with_two_etcd_members.py`).

**Symptom.** After the loss of an etcd host and the removal of its node, `sivf ready` succeeded. Stopping the log leader's machine, another etcd
host, then stopped writes.

**Cause.** The check proved a quorum now, not one without the next machine.

**Fix.** A node with a local member reads from every listed endpoint. If one fails, the serving voters must exceed a quorum of etcd's member
list. An etcd whose endpoints all serve passes at any size, and nodes with `--local-etcd-endpoint none` do not check, so an external etcd
blocks no restart.

**Test.** `test_ready_command_fails_while_etcd_needs_all_its_running_members`.
