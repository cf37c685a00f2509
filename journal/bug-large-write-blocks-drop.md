# A write of over 4 MiB blocks the drop on full disks

**Known from** [the fix for full disks](bug-jobs-and-repair-fill-disks.md), and reproduced by a model-run test on real processes.

**Symptom.** Another program fills all three disks just before an upsert of 6 MiB. The upsert gets 504, and the drop of its collection got 429 for all 15 s
of the test. After an upsert of 0.5 MiB, both get 200.

**Cause.** The leader admits rows by free space that was measured up to about a second earlier. The entry exceeds `disk_reserve`, so no replica can store it, and
the drop is a later entry of the same log.

**Fix.** The replicas do what a restart would, without losing their right to vote.

- A leader resigns and abstains once a quorum has failed to store over 64 KiB of uncommitted entries, and lacks the space for them.
- A replica without a live leader, whose write fails for lack of space, forgets the entries that it has neither synced nor learned to be committed. It has acknowledged none of them.
- A large write leaves 512 KiB of `disk_reserve`, so the votes and the drop fit.

The next leader lacks the entry. Its proposer sends it again, and now gets 429.

| Other option, by reasoning | Why not |
|---|---|
| Size `disk_reserve` for the upserts in progress | Up to 160 MiB per file system, and small disks cannot spare that. |
| Let two replicas allocate a large entry's space before the leader appends it | A round trip per large write, and several smaller ones can exceed the reserve together. |
| Measure the free space again before a large entry | It only shortens the race. |
| Record the drop in the catalog alone | A node with a stale catalog could serve the collection after the drop was acknowledged. |

**Cost.** One election, during which reads continue. Without etcd there is none, so the leader then stays.

**Tests.** `ReplicatedLogTest.DropsAnEntryThatExceedsTheSpaceOfAQuorum` and `tests/test_drop_on_full_disks.py`. The log's random faults reached the resignation in none of 100 seeds, so `DiscardsNoCommittedEntryWhileDisksAreFull` fills most disks among them.
