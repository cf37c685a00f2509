# `sivf ready` succeeded while etcd had two members

**Found by** an independent model-run test of the operator's tools (`ready_with_two_etcd_members.py`).

**Symptom.** After the loss of an etcd host and the removal of its node, `sivf ready` succeeded. Stopping the log leader's machine, another etcd
host, then stopped writes.

**Cause.** The check proved a quorum now, not one without the next machine.

**Fix.** A node with a local member reads from every listed endpoint. If one fails, the serving voters of etcd's member list must exceed
a quorum. An etcd whose endpoints all serve passes at any size, and nodes with `--local-etcd-endpoint none` do not check.

**Failed attempt.** The first version was undone. `scripts/deploy` waits for `sivf ready`, so it failed whenever one machine was down; it now passes
`--node-only`. That version also counted the former address of a moved member as a failed voter.

**Second bug.** An independent model-run test listed the members by host name in `--etcd-endpoints` and by IP address in `--members`. Voters were matched by URL, so a
stopped one counted as serving for the 4 s until its exclusion. They are now matched by the member ID in each response, and a voter that no listed endpoint
accounts for must answer at its own client URL.

**What remains.** If every listed endpoint serves, no other voter is checked, so `--etcd-endpoints` must list all members.

**Cost.** One read per endpoint and check, which waits 2 s for a silent member, and after a failure one per unlisted voter.

**Tests.** `test_ready_command_fails_while_etcd_needs_all_its_running_members`, `LocalEtcdMonitorTest.StoppedVoterUnderAnotherUrlIsNotSpare`.
