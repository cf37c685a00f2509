# Kept etcd directories prevented a join on a small disk

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a forced restart, a member on a volume of 180 MiB never joined, and each attempt left another `abandoned-member-*`. Release 0695b4c
passes.

**Cause.** The kept directory held 122 MiB of preallocated log files. A learner has not yet adopted the count of forced restarts, so its directory was
kept too.

**Fix.** The directory of a learner is not kept. That alone left the member without space, so the preallocated zeros of a kept log are truncated as
well.

**Test.** `test_member_on_a_small_disk_joins_after_a_forced_restart`.
