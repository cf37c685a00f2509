# `sivf ready` succeeds while etcd has two members

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After the loss of an etcd host and the removal of its node, `sivf ready` succeeds. Stopping the log leader's machine, another etcd
host, then stops writes.

**Cause.** The check proves a quorum now, not one without the next machine.

**State.** Open. A fix required a spare voter, and passed the script. It was undone: `scripts/deploy` waits for `sivf ready`, so it failed whenever one machine was
down, which three tests showed. The command also failed on the other nodes after a member changed its address. The script needs a check of its own first.

**Test.** `tests/known_bugs/operations/ready_with_two_etcd_members.py`, expected to fail.
