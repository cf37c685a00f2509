# After the upgrade from 0.1.0, a rollback of etcd reverts a node's drain state

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A state that 0.1.0 wrote is changed after the upgrade, and etcd is rolled back to before that change. The acknowledged `active` becomes
`draining` again.

**Cause.** In `MergeIntents`, a stored state of version 0 always wins, also when no node of 0.1.0 is left.

**Fix.** A state records etcd's revision at its change. A stored state of version 0 wins only if its key was written later. Writing a state back lowers that
revision to etcd's present one, so that an old node can still change it afterwards.

**Rejected.** Letting version 0 lose once no old node is left. A rollback to before the upgrade restores the old registrations too, and a node that was down
would revert what an old node changed meanwhile.

**Limits.** States that `0695b4c` wrote have no revision, and lose as before.

**Test.** `ClusterDirectoryTest.OrdersUnversionedStatesAcrossARollback`.
