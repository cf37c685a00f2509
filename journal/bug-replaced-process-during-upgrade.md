# Around an upgrade from 0.1.0, a replaced process still forms a quorum

**Known from** [docs/installation.md](../docs/installation.md), and reproduced by an independent model-run test.

**Symptom.** A paused follower of 0.1.0 is replaced at another address, and resumes behind a partition. It serves stale reads, also if the replacement
ended the upgrade. If the leader has 0.1.0 too, an acknowledged upsert and delete are lost for good.

**Cause.** Release 0.1.0 cannot be fenced, yet the takeover is accepted. The former process also counts a new replica's status for its read index.

**Fix.** The unsafe step is refused. While a log host's last registration is from 0.1.0 and that node is not removed, a process claims a log host's ID
only if its predecessor has ended, which an equal address or directory lock shows. Otherwise it exits, and names the three ways to proceed. The predecessor
itself counts as such a node, which covers the replacement that would end the upgrade.

**Rejected.** New replicas could withhold `is_readable` from a caller that does not count. A request of 0.1.0 does not identify its sender, and two old
processes form a quorum without any new one.

**Remaining.** A replacement that itself runs 0.1.0 cannot be refused. The check reads etcd, so it needs etcd's data intact, as the upgrade does.

**Cost.** During that upgrade, a lost machine is replaced under a new node ID or at its old address.

**Test.** `test_replacement_is_refused_until_the_first_release_is_gone` in `tests/compatibility/test_rolling_upgrade.py`.
