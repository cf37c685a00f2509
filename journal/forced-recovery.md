# What `sivf node recover` may discard

## Problem

Two states never end without an operator: a log without a safe quorum, and a segment without a copy. The command must end both, and must not discard anything that a reachable node has.

## Deciding that a segment is lost

These were compared by reasoning, not by measurement.

| Option | Verdict |
|---|---|
| No holder has a lease | Misses the common case: both holders are back, with empty disks. |
| No holder answers a search | A holder that is still loading, or overloaded, looks the same. So does one whose bitmap is intact only on the other holder. |
| **Ask each holder which files are intact** | Chosen. A holder reads and verifies the files that it has not loaded. |

A segment survives if its file and its bitmap are each on some holder. A holder that fails to answer counts as empty only if its lease has expired; otherwise the command fails for that collection. An I/O error also fails it, since the file may be intact.

The removal is its own log command. A transaction could not do it, because the controller may hold the segment's lock while it retries a copy. The command carries each segment's whole manifest entry and is rejected if that has changed, so a repair that finishes in between wins. Older versions of the lost rows do not reappear: the bitmaps and the change history already hide them.

## Nodes that applied more than survived

The log index jumps by 2^32, so such a node restores a checkpoint. That was first thought to be enough. But segment IDs are a counter in the manifest, so the new history would assign the lost history's IDs to other segments, and workers cache dead-row counts by segment ID. The counter now jumps with the index. Transactions, jobs, sessions and controller tokens are log indexes already, and files have random names.

`NodeThatAppliedLostWritesAgreesAfterRecovery` pauses a node that has applied an upsert and a flush, loses both replicas that stored them, recovers, and resumes it.

## Not handled

- A majority that still runs behind a partition [cannot be fenced](bug-old-quorum-survives-recovery.md). The operator must stop it.
- The lost rows' IDs are stored only in the lost files, so the report has their range and count.
- A model that is lost on every node while its segments survive; see [bug-lost-routing-model.md](bug-lost-routing-model.md).
