# `sivf ready` succeeded while etcd had two members

**Found by** an independent model-run test of the operator's tools (`ready_with_two_etcd_members.py`).

**Symptom.** After the loss of an etcd host and the removal of its node, `sivf ready` succeeded. Stopping the log leader's machine, another etcd
host, then stopped writes.

**Cause.** The check proved a quorum now, not one without the next machine.

**Fix.** A node with a local member reads from every listed endpoint. If one fails, the voters of etcd's member list at other addresses must exceed
a quorum. An etcd whose endpoints all serve passes at any size, and nodes with `--local-etcd-endpoint none` do not check.

**Failed attempt.** The first version was undone. `scripts/deploy` waits for `sivf ready`, so it failed whenever one machine was down; it now passes
`--node-only`. That version also counted the former address of a moved member as a failed voter.

**What remains.** A stopped member at an address that `--etcd-endpoints` lacks counts as serving until it is excluded. An independent model-run test measured about 4 s:
`tests/known_bugs/operations/ready_with_dead_etcd_member_under_another_name.py`, expected to fail.

**Cost.** One read per endpoint and check, which waits 2 s for a silent member.

**Test.** `test_ready_command_fails_while_etcd_needs_all_its_running_members`.
