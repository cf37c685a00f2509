# A backup during a rolling upgrade omits `target_recall`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A collection with a `target_recall` of 0.99 is restored with 0.95.

**Cause.** `PUT` accepts the setting while a node has release 0.1.0. It lacks the upgrade check that `PATCH` has.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/operations/backup_during_rolling_upgrade_loses_target_recall.py`, expected to fail.
