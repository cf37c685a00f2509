# Two empty replicas start an empty log after a rollback of etcd

**Known from** [catalog-copies.md](catalog-copies.md), and reproduced by an independent model-run test.

**Symptom.** etcd is rolled back to before a collection's first election, and two empty replicas start before the intact one. A get returns 200
without the 10 acknowledged rows. These are three losses, beyond the fault model.

**Cause.** `Candidate::TryBootstrap` cannot distinguish this state from a creation with one node down.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/known/k16_rolled_back_etcd_starts_empty_log.py`, expected to fail.
