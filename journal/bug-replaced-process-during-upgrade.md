# Around an upgrade from 0.1.0, a replaced process still forms a quorum

**Known from** [docs/installation.md](../docs/installation.md), and reproduced by an independent model-run test.

**Symptom.** A paused follower of 0.1.0 is replaced at another address, and resumes behind a partition. It serves stale reads, also if the replacement
ended the upgrade. If the leader has 0.1.0 too, an acknowledged upsert and delete are lost for good.

**Cause.** Release 0.1.0 cannot be fenced, yet the takeover is accepted. The former process also counts a new replica's status for its read index.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/known/k15_replaced_process_during_upgrade.py`, expected to fail.
