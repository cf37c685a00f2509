# Backup

## Problem

A backup must equal one snapshot. Reading 300M rows takes from minutes to hours, while nodes retain a snapshot for 5 s.
Flushes cannot wait that long, and a client may disappear at any time.

## Keeping the snapshot

These were compared on paper.

| Option | Assessment |
|---|---|
| Flush, then lock all segments in a transaction | Blocks merges, folds, retraining and repair for the whole backup. A new controller aborts it. |
| Copy segment files, bitmaps and a log checkpoint | Ties backups to three formats that change. Holds deleted rows, and a restore needs its own placement code. |
| Workers export the live rows to their disks first | Writes the collection once more, or twice to survive a node. The export needs a pin too. |
| A pin that is part of the log's checkpoint | Survives any restarts. But each pin adds a tail to every checkpoint, and one tail may already take 1.5 of protobuf's 2 GiB. |
| **A job in the log; each node keeps that entry's snapshot in memory** | No lock, no copy, and no work on the query path. Garbage collection already spares the files of retained manifests. |

The price is that a node which restarts from a later checkpoint has no pin, and that a restarted node does not load pinned
segments that have been replaced. One such node costs nothing, since each segment has a second holder. A rolling restart
may lose the snapshot; see below.

Only the node that answers a request needs the pin. It asks holders for the rows that the snapshot's delete bitmap leaves,
with the call that imports use for unpublished segments, and applies the pinned change history itself. So backups added no
RPC. Parts are equal ranges of stored positions, which every node derives from the snapshot alone.

The row count that starts a backup comes from the code that counts rows for `GET`. The client compares it with the sum of
the parts, so two separate computations of liveness must agree before a backup is complete.

Two defects were injected. With the holder's latest change history applied too, the cluster simulation failed at seed 0.
The four scripted simulation tests passed, because retraining had trimmed the history before they read; a fifth now reads
right after later writes. With garbage collection ignoring pins, two of the scripted tests failed.

## Rolling restarts and silent endpoints

After a retraining and a restart of each node, no node serves the pinned segments. The test of that sequence hung until it was
interrupted, with a timeout of an hour. The first two options were compared on paper.

| Option | Assessment |
|---|---|
| Pins in the checkpoint | Rejected above, and it changes a stored format. |
| No checkpoint beyond the oldest pin, so that a restart replays it | The log grows by 3.7 GB per hour at 2,000 writes/s, and a restart must replay that. |
| **The command takes a new snapshot** | Repeats the download, but changes nothing on the nodes. The new snapshot also includes every write acknowledged before the command. |

A node cannot tell whether a snapshot is lost or its holders are only absent. The client decides: a part must be refused three
times in a row, each after the latest snapshot was completely readable. An outage therefore never discards a download.

A silent endpoint cost 30 s even when it held no part, because the backup awaited every stream's first request; by the code,
each reachability check could add 6 s. The backup now ends with its last part, and the check tries another endpoint every
250 ms. Parts are hedged only by streams that have nothing left to request. A timer per request was rejected: on a slow link it
would fire for every part, and double the traffic.

## Format and restore

The files are import parts, so a restore is a `RowReader` for the importer. SHA-256 is slower than CRC-32C, but the client's
whole user time is 1.3 s per 1.56 GB, and `sha256sum --check` verifies an archive without this program.

A failed restore does not delete the collection that it created: between the check and the deletion, an application could
write to it. A restore accepts an empty collection with equal settings and no model instead, which also covers a killed client.

Automatic retraining never replaces supplied centroids, so a restored collection would have kept its model for ever. An
import's commit therefore carries `trained_row_count`.

## Speed

3M rows of dimension 128, three nodes and the client on 26 cores with a load average near 120, output in memory. Elapsed times
vary by half under that load, so the table has CPU seconds, as the range of three runs. The first two rows alternated, as did
the last two.

| Variant | Nodes | Of which event loops | Page faults of nodes | Client | Client's memory |
|---|---|---|---|---|---|
| Parts of 16 MiB, from three nodes in turn | 4.7-4.8 | 0.83-0.90 | 790,000 | 4.5-5.1 | 142 MiB |
| Parts of 6 MiB | 2.0-2.5 | 0.73-0.83 | 34,000-65,000 | 3.4-4.1 | 63 MiB |
| The same through one node | 1.9-2.0 | 0.68-0.71 | 46,000-72,000 | 3.1 | 64 MiB |
| **Each part from a node that holds it** | 1.2-1.3 | 0.16-0.19 | 16,000-31,000 | 3.1-3.4 | 63 MiB |

The worst gap was the allocator. Buffers of 16 MiB were faulted in again at every copy, which fits jemalloc's threshold of
8 MiB for returning memory at once. Reading from holders matters beyond its total, because searches share the event loop.

A wrong guess: that the client's system time came from Beast reading 512 bytes per call. The buffer already had 32 KiB. The
last two rows ran with 64 KiB, a change that was not kept.

Searches by one client during a backup, pooled over five alternating runs at a load average near 60:

| Backup command | p50, ms | p99, ms | Backup, s |
|---|---|---|---|
| None | 1.7 | 12.1 | |
| Normal priority | 3.8 | 18.9 | 2.2-3.0 |
| Normal priority, output in memory | 3.3 | 20.5 | 2.1-2.7 |
| `nice -n 15 chrt -b 0` | 1.9 | 15.0 | 3.7-5.7 |

So the disk is not the cause. Lowering only the priority of the hashing threads gave 2.0 and 17.2 ms against 2.1 and 18.6 ms in
another series, which is within the noise, and was removed. The last row also halves the request rate, so it does not separate
the client's share from the nodes'. A client on its own machine was not measured.

A restore costs about as much as an import. In one of 27.5 s, verification took 2 s, the upload 8 s, building 13 s, and the
search for repeated IDs 1 s. That search grows faster than the rows: a backup is in list order, so all ID ranges overlap, and
each worker passes over its own IDs once per 4M imported ones. It was not measured above 3M rows.
