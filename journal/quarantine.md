# Keeping the losing side of a fork

## Problem

A node deleted rows in four ways without knowing that anybody had meant it to:

1. A forced recovery replaced its log by a checkpoint, and garbage collection then removed the segments that only the lost history named.
2. `sivf node recover` discarded a segment of an absent holder, which deleted it on its return.
3. Log files of another history went to `logs/ID/unused-*`, but their segments were collected, and no tool read them.
4. A drop in the catalog removed everything, also if two directories of a clone had supplied it.

No rule can decide these automatically. After case 4, the disks equal those after a real drop with one node down and etcd rolled back.

## Hard links, not renames

A superseded history shares most of its segments with the surviving one.

| Option | Verdict |
|---|---|
| Rename both directories | The node fetches all shared segments again, and may be their only holder. A crash between the two renames splits the history. |
| Move only what garbage collection would delete | The export needs the shared segments too, and the next merge replaces them. |
| Copy | Takes the time and space of the node's data, just when the cluster is degraded. |
| Link everything, then continue as before | Chosen. The deleting code is unchanged, and only has to wait for one call. |

The record's file name is the entry's state (`record.incomplete`, `record`, `record.removed`). So `Quarantine` has no state in memory, needs no
lock, and the command line can use it beside a running node. A repeated call adds nothing if an entry has the same inodes. The log's links are
below `logs/`, which may be another file system.

## Which files are of a lost history

The first idea needed no stored state: a file is lost if its `owner_id` lies after the recovery's last kept index. It fails both ways. A merge
that began before that index and committed after it has an earlier owner, and may hold the only copy of its rows. And a recovery keeps uncommitted
entries, whose files would be set aside when a merge replaces them, weeks later.

So each node stores, in `histories/ID`, the log position at which it last saw a new file. `HistoryGuard` compares that with the applied history
before any removal. This also covers a worker without a log replica, which has no other trace of its history, and it keeps the catalog entry, which
the catalog forgets at a drop and which the replay of a log needs.

Only a node with a file that the new manifest does not assign to it creates an entry. Otherwise every recovery would leave one on each of
hundreds of nodes. The log does the same: an idle lost replica has no entry after the last kept index, and sets nothing aside.

## Which drops were missed

"The node was down" misses the case that started this: its etcd still had the collection, so it opened it and learned of the drop later. The rule
is that the node has not applied the drop from its own log. But the catalog's watch can overtake the log, so logs now outlast their catalog
entry by 1 s, during which a lagging node asks for a read index.

## Expiry

The monitor's threshold of twice the reserve does not suffice: a segment of 2 GiB can be refused while more than that is free. So a refused file
evicts too. Expiry first used the wall clock, since operators read the date, and now [counts uptime](bug-clock-jump-expires-quarantine.md).

## Costs

- A node that had missed a drop linked 202 files (231 MB) within 30 ms of its start. Exporting their 400,000 rows of dimension 128 took 0.7 to 1.1 s
  from the page cache, in three runs on a loaded machine.
- A dropped collection's log is removed 1 s later.
- Each node syncs one small file when it first opens a collection, and at most once per second while the collection gains files.
- A node whose disk is too full for a directory and its links cannot leave a superseded history until it has space. The reserve file covers that.

## What remains

- A worker's record lagged its files by up to a second, which [was fixed later](bug-history-record-lags-files.md).
- The tail of a lost history is in its replicas' logs only.
- Two directories of a clone still drop the collection. The export brings it back.
