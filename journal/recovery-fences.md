# Fences that outlast etcd and their collection

**Problem.** A forced recovery must stop the former replicas for good. Its only trace was the log's record in etcd, which [a drop or a loss of etcd's data removed](bug-fenced-replicas-serve-again.md).

**Design.** A fence is a collection ID and the lowest history number that may serve, which is the log index divided by 2^32. Each node keeps all fences in `recovery_fences`, and etcd has a copy.
The [lease](log-rules.md#lease) proves that a node's fences are current. Whether a replica may serve is then a comparison of two numbers, without any read.

## Options

All were compared by reasoning, except where a test is named.

| Question | Rejected | Chosen |
|---|---|---|
| The evidence | A durable count, and a record that must exist. On an emptied etcd, the former replicas elect a leader and write that record themselves. | A fence per collection. [An earlier design](bug-old-quorum-survives-recovery.md) rejected it for 18 KB per renewal at 1,000 fences, but a request needs only their checksum. |
| The same, from the catalog | The entry's `recovery_count`. It is written after the log has restarted, and a drop removes it. | |
| The unit | The epoch. A former replica can learn a later epoch from a response, and campaign above it with its old entries. | The index, which the old history never reaches. |
| Who restores etcd's copy | Any node, as for the catalog. A fenced node would write its own empty copy, and then confirm its lease with it. | A node whose confirmation by a majority has not expired, or an operator's consent. The controller does it for a new cluster. |
| Pruning | Removing the fence at a drop. A paused replica learns of the drop later than it renews its lease. | None. A fence has about 16 bytes, and a cluster has one per collection that was ever recovered. |
| Recoveries of earlier releases | A migration | Each replica raises the fence of its own history. |

## A wrong guess

At first, a voter without a view did not respond, as before. After a rollback of etcd, the voter with the fence is exactly the one that waits for its admission, since its catalog is ahead of etcd's.
The former replicas then took their lease from etcd, and served (`OneRestartedVoterFencesThePairOnAnOutdatedStore`).

Merging that voter's fences would let one directory of a clone stop the original's log. So its response counts in no quorum and is not merged, but it forbids a lease from etcd alone.

## What it costs

A model-run test of this design found that an emptied etcd admits every directory, so the fence of a recovered clone then spreads and stops the original's log.
That directory equals the only voter of a majority that knows of a real recovery, whose word must suffice. The log stops rather than serves.
If the clone's recovery was interrupted before it reached the catalog, its directory is admitted even with an intact etcd. Release 0.4.0 had neither outage.
`sivf node recover` then continued with all rows in two of three simulated runs. In the third it refused, since one running replica reported no entries; the cause was not examined.
`FenceOfACloneStopsNoLogOnAnEmptiedStore` is expected to fail at the stop.
