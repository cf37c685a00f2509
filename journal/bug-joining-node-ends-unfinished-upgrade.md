# A joining node ended an unfinished upgrade

**Found by** an independent model-run test of the record of an upgrade's end.

**Symptom.** An older node was down while etcd lost its data, and a new node joined. The older node was then refused the logs.

**Cause.** The new node recorded the end from its first view. It learns of the members that etcd has lost only later, from its peers.

**Failed attempt.** The first fix recorded nothing while the new node awaited its peers for readiness. That wait also ends after one failed attempt to reach them, and
the first attempt usually fails, because a process gets their addresses only with its registration. So the test failed once in CI, and in 18 of 96 runs on a
loaded machine. The simulated transport needs no addresses, which hid this. The first guess was a slow peer; logging each call showed the cause.

**Fix.** No process records the end before it has confirmed its catalog with its peers, since its start and since the last loss. An attempt before the
registration no longer ends the wait for readiness. The test then passed 72 of 72 runs under the same load.

**Cost.** One round of calls to all nodes at the end of an upgrade, by each process that has made none.

**Tests.** `UnfinishedUpgradeTest`, and `test_joining_node_ends_no_upgrade_after_etcd_has_lost_the_older_node`.
