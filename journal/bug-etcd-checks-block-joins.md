# The checks of etcd's stores blocked a join

**Found by** an independent model-run test of [those checks](bug-flipped-index-freezes-etcd-member.md).

| Trigger | Cause | Fix |
|---|---|---|
| A member restarts during etcd's NOSPACE alarm. It had not joined after 20 s; `b5c54c8` took under 1 s. | etcd refuses the probe write. | That refusal skips the write check. The comparison of the hashes remains. |
| A bit flips in one of two members while the third is excluded, after 5,000 entries. The third had not joined after 120 s. | Two hashes have no majority, and the message could not name the corrupt member. | The member whose value fails [its checksum](bug-unchecked-etcd-values.md) stops, and the other continues alone. Without such a value, they compact the history, which may hold the difference. |

The second fix waits until the excluded member's supervisor responds. Before that, the survivor could not continue alone, so a value that the nodes repair by themselves would stop etcd.

**Rejected.** Admitting the learner anyway: it copies the leader's store, so a corrupt leader would then outvote the intact member.

**Remaining.** A current key's revisions and lease have no checksum, so a flip there still blocks the join until the key is overwritten.

**Cost.** None while the stores are equal. After a compaction, a node whose watch lags reads the catalog again.

**Tests.** `test_member_joins_while_etcd_refuses_writes_for_its_quota` and `test_excluded_member_joins_two_whose_stores_differ`.
