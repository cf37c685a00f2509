# A log or etcd stops although two of its three replicas run

**Known from** [docs/guarantees.md](../docs/guarantees.md), and reproduced by an independent model-run test.

**Symptom.** Writes stop for the whole 30 s observed if a second replica restarts before the first is excluded, if one fails as an excluded one
returns, or if the leader returns empty after an exclusion or before the third has joined. The first two also stop etcd, and so creations.

**Cause.** A restarted disk is not trusted (`HasElectionQuorum`): the absent replica may hold the only copy of a write, or serve reads with a former
process.

**State.** Open. No fix was attempted yet.

**Tests.** `tests/known_bugs/known/k19_two_running_replicas_do_not_serve.py`, `tests/known_bugs/known/k19_two_running_etcd_members_do_not_serve.py`,
expected to fail.
