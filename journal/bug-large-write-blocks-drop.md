# A write of over 4 MiB blocks the drop on full disks

**Known from** [the fix for full disks](bug-jobs-and-repair-fill-disks.md), and reproduced by a model-run test on real processes. **Open**; no fix was attempted.

**Symptom.** Another program fills all three disks just before an upsert of 6 MiB. The upsert gets 504, and the drop of its collection got 429 for all 15 s
of the test. After an upsert of 0.5 MiB, both get 200.

**Cause.** The leader admits rows by free space that was measured up to about a second earlier. The entry exceeds `disk_reserve`, so no replica can store it, and
the drop is a later entry of the same log.

| Fix to try | Trade-off, by reasoning |
|---|---|
| Size `disk_reserve` for the upserts in progress | Up to 160 MiB per file system, and small disks cannot spare that. |
| Let two replicas allocate a large entry's space before the leader appends it | Preferred: the upsert gets 429 instead. It costs a round trip per large write and a new request. |
| Measure the free space again before a large entry | It would pass the test, but only shortens the race. Several smaller upserts can also exceed the reserve together. |
| Record the drop in the catalog alone | A node with a stale catalog could serve the collection after the drop was acknowledged. |
| Discard the entry | Unsafe without a new epoch, since a replica may have stored it. |

**Test.** `tests/known_bugs/test_drop_on_full_disks.py`, expected to fail.
