# Searching before the snapshot is known

## Problem

On ten machines with a 4 ms round trip, a search took 26 ms at the median on an almost idle cluster. Its steps ran one
after another: client, batch, read index, applying the log up to it, seed round, main round. A worker that had not
applied that index yet also had to wait for the log, so a slow relay of the log delayed every query. The 80 ms budget
left no room for the batching that 40 machines need.

## Options

| Option | Why not, or why |
|---|---|
| Read leases | They remove the round trip but assume bounded clock drift, and every write waits for the lease holders. |
| Search the latest local snapshot, and repeat if the read index is higher | At 2,000 writes/s it is nearly always higher. |
| Use only the seed round's threshold from an older snapshot | The seed lists would be scanned twice, and the main round would still wait for the log. |
| **Search the segments at an older snapshot, then remove the rows that changed** | Segments are immutable, so between two commits their rows can only disappear. |

The coordinator has the change history and the tail of the fresh snapshot, so it needs nothing more from the workers.
They are asked for `k` + 2 rows. If `k` remain, these are exactly the fresh snapshot's best segment rows. If more than two
disappeared, or a commit lies between the snapshots, the request is repeated in the ordinary way.

Since any older snapshot will do, it takes one that is 100 ms old. Workers then never wait for the log, even when
their relay is paused.

The two spare rows matter although random deletes almost never hit a result: a client that deletes a row and searches
for it at once always does, and would search twice.

Three kinds of search keep the sequential path. A partial result arrives at the deadline, too late to repeat. Attribute
records would be those of the older row. A filter's probe count depends on the number of matching rows.

## Defects found in review

| Defect | Test | Fix |
|---|---|---|
| Only the early path asked for `k` + 2 rows. Sub-list bounds, added at the same time, depend on the bit width of that number. So for `k` = 3, 7, 15 and 31, the two paths differed for 2, 6, 5 and 17 of 1,000 queries on one snapshot, and timing chooses the path. The existing comparison used `k` = 10 and lists too short to be divided. | `SubListSearchTest` | Every search asks for `k` + 2. Sending both numbers to the workers would also do, for one more field through four layers. |
| `sivf node recover` discards segments without a commit. For 100 ms afterwards, a search used the snapshot that still had them, and was refused at its deadline for segments that no longer exist. | `RecoveryDiscardsExactlyTheSegmentsOfTwoLostHolders` | Discarding sets `commit_index`. |
| A node that had applied a delete which a forced recovery discarded searched its own old snapshot, and returned a result without the revived row under the new `snapshot_version`. | `NodeThatAppliedLostDeletesSearchesTheSurvivingHistory` | The search is repeated if the log index has jumped. |
