# After the upgrade from 0.1.0, a rollback of etcd reverts a node's drain state

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A state that 0.1.0 wrote is changed after the upgrade, and etcd is rolled back to before that change. The acknowledged `active` becomes
`draining` again.

**Cause.** In `MergeIntents`, a stored state of version 0 always wins, also when no node of 0.1.0 is left.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/operations/etcd_rollback_reverts_drain_state_after_upgrade.py`, expected to fail.
