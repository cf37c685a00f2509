# A joining node ended an unfinished upgrade

**Found by** an independent model-run test of the record of an upgrade's end.

**Symptom.** An older node was down while etcd lost its data, and a new node joined. The older node was then refused the logs.

**Cause.** The new node recorded the end from its first view. It learns of the members that etcd has lost only later, from its peers.

**Failed attempt.** The first fix recorded nothing while the new node awaited its peers for readiness. That wait also ends after one failed attempt to reach them, and
the first attempt usually fails, because a process gets their addresses only with its registration. So the test failed once in CI, and in 18 of 96 runs on a
loaded machine. The simulated transport needs no addresses, which hid this. The first guess was a slow peer; logging each call showed the cause.

The second fix made every process confirm its catalog with its peers first. The test then passed 72 of 72 runs under the same load. An independent model-run
test found a regression: with half of the nodes down, the end was never recorded although new commands were permitted, so an older node joined and answered
wrongly. It also found that two new nodes on an emptied etcd confirmed each other.

**Fix.** A process that has seen an older member records the end at once. Any other first confirms its catalog, in a round that starts after it has seen the
collection. An attempt before the registration no longer ends the wait for readiness.

**Cost.** One round of calls to all nodes, by each process that has seen no older member.

**Gap.** In a further independent model-run test, a new node saw the registrations of a rolled-back etcd being replaced, and ended the upgrade at once. It now awaits a confirmation by its peers first.
Awaiting only its readiness did not suffice, since the revived leases of stopped nodes end that wait.

**Open.** If that new node restarts once before the others start, it still ends the upgrade. Its file could record that it has never been confirmed; that was not attempted.
That case ended with [mixed releases](one-release-at-a-time.md).

**Tests.** `UnfinishedUpgradeTest`, and `test_joining_node_ends_no_upgrade_after_etcd_has_lost_the_older_node`.
