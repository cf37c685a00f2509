# A node that did not find its etcd member was ready without it

**Found by** an independent model-run test, as a lead: with members at other addresses than their nodes, replacing machines by the manual ended in a
demand for `--accept-data-loss`. It was not reproduced again.

**Cause.** A node that recognized no endpoint as local assumed that its machine had no member, and said nothing.

**Fix.** Such a node logs a warning, and `/readyz?for=restart` requires a linearizable read from every endpoint. `--local-etcd-endpoint`, also with
`none`, ends that. Plain `/readyz` is unchanged, because one failed member would remove all such nodes from a load balancer.

**Test.** `LocalEtcdMonitorTest.CheckOfAllMembersNamesAStoppedOne` covers the check. Its selection in `node/server.cc` has no test, since every loopback address is local.

**Cost.** Without the option, `sivf ready` fails on a machine without a member while any member is down. `scripts/deploy` passes it.
