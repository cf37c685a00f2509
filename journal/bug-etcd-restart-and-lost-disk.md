# One restart and one lost directory make etcd demand `--accept-data-loss`

**Found by** an independent model-run test of the log.

**Symptom.** One member restarts with its disk, and within about 1 s another returns empty or rolled back. After 40 s all three machines run, and etcd
has no quorum.

**Cause.** `Rejoin` deletes the restarted member's intact log. The survivor has every write, but a learner is not recorded as excluded, so the
recovery plan waits for a second usable log.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/log/etcd_restart_and_one_lost_disk_need_accept_data_loss.py`, expected to fail.
