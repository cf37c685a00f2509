# etcd stays down after two disks were full for seconds

**Found by** an independent model-run test of the log.

**Symptom.** The disks of two machines are full for about 12 s during creations. 45 s after space was freed, etcd has no quorum, and `sivf etcd` asks
for `--accept-data-loss`.

**Cause.** The supervisor marks a log unusable for good after any exit before serving, including one for `ENOSPC`. The other member has already
deleted its log in `Rejoin`.

**Fix.** If the disk had under 64 MiB free at the member's start or exit, its log is usable again once that much is free. It stays refused meanwhile, so that the other
two can form a quorum. The supervisor itself retries after `ENOSPC` instead of exiting. A member that had begun to rejoin is covered by
[the rule for learners](bug-etcd-restart-and-lost-disk.md).

**Test.** `tests/faults/test_full_etcd_disks.py`. **Cost.** None.
