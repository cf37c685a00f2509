# Returning etcd members form a second cluster

**Found by** an independent model-run test of the log.

**Symptom.** An excluded member continues alone with `--accept-data-loss`, and the other two return while it is paused for 7 s. Both sides then serve,
all nodes are ready, and an acknowledged `PUT` gets 404 on another node.

**Cause.** The pair trusts its exclusion of the third member, and a serving member never checks whether an excluded one serves elsewhere.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/log/returning_etcd_members_form_second_cluster.py`, expected to fail.
