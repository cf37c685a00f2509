# A log replica that could not write was ready, and was never excluded

Found by an independent model-run test of the log (`readyz_ignores_unwritable_log.py`), and by the reproductions of the limits in
`docs/guarantees.md` (`k19_restart_on_full_disk.py`, `k19_two_running_replicas_do_not_serve.py --case failing_disk`).

## Symptom

One disk was full, or its syncs failed. Every `/readyz` was 200, and the next planned restart stopped all writes.

## Cause

The leader excluded only replicas that did not respond. One that responds and cannot sync can neither commit nor vote, so the other two
could not elect a leader after a restart. Readiness ignored the storage error.

## Fix

The leader treats a storage error that lasts 3 s as a failed call, also its own, and readmits no replica that reports one. The excluded
replica is not ready. An idle replica writes nothing, so a failed probe of the disk makes each log write a record.

Failing readiness on the error itself was rejected: when all disks fill, a load balancer would lose every node, although reads work. An
exclusion needs two working disks, so it affects at most one replica of a log. Garbage collection used to wait for the same condition as
readiness. It now needs only an applied read index, or an excluded node would never free its disk.

## Tests

`LogReadinessTest.ExcludesAFollowerWhileItsDiskIsFull`, `ExcludesALeaderWhileItsDiskIsFull`, `ExcludesAnIdleReplicaWhoseProbeFails` and
`AllReplicasStayCaughtUpWhileAllDisksAreFull`.

## Cost

If two disks fill more than 3 s apart, the second one is needed: writes resume only once it has space, and reads stop if it or the third
replica fails meanwhile. Before, any two sufficed. No format or message changes.
