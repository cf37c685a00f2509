# etcd filled its disks while a node was down, and a stall of its leader revoked all leases

**Found by** a model-run test of the assumptions about dependencies.

| Symptom | Cause | Fix |
|---|---|---|
| With one node down and upserts to 24 collections, all members ran out of 136 MiB within 74 s. | Each commit then writes a [witness](bug-two-rolled-back-replicas.md), and etcd compacts only every five minutes. | The supervisor of etcd's leader compacts every 10,000 revisions, and keeps 5,000. |
| After one sync of the leader took 7 s, all nodes lost their leases, and the controller changed. | The blocked member still takes itself for the leader, and queues a revocation of each lease. The new leader applies them when the disk responds (etcd issue 15247). | The supervisor kills a member that fails a read, leads as far as is known, and has a lower term than another member. |

A newer etcd would fix the second cause, but Debian 12 has 3.4.23, which sivf bundles, and the newest build available from conda-forge was 3.4.16.

**Wrong guess.** The first version required the stalled member to say that it leads. That passed the finder's script, but failed the new test, presumably because the status call also hangs while the disk blocks a commit of the database.
The supervisor now remembers the term from the member's last response.

**Cost.** One status call per member every 0.5 s. The killed member joins again under a new identity, and etcd cannot spare another one meanwhile.
A node whose view is over 5,000 revisions old reads all keys again.

**Limit.** The detection takes 2 s, or 4 s if the status call hangs too. A stall that ends between the expiry of a lease and that time still revokes it. The nodes then register again.
An earlier kill would replace a member after any short pause, which costs more than that. `tests/known_bugs/test_etcd_stall.py` shows the case.

**Tests.** `test_history_is_compacted_by_its_size` and `test_stalled_leader_is_stopped_before_it_can_revoke_leases`.
