# etcd stays down after two disks were full for seconds

**Found by** an independent model-run test of the log.

**Symptom.** The disks of two machines are full for about 12 s during creations. 45 s after space was freed, etcd has no quorum, and `sivf etcd` asks
for `--accept-data-loss`.

**Cause.** The supervisor marks a log unusable for good after any exit before serving, including one for `ENOSPC`. The other member has already
deleted its log in `Rejoin`.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/log/etcd_stays_down_after_full_disks.py`, expected to fail.
