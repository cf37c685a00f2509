# One log index names a snapshot

## Problem

A query must see each row exactly once while rows move from the tail to segments, between segments, and between nodes.
The segment set, the tail and the deletes change at different rates (minutes, milliseconds, milliseconds) and live on
different nodes.

## Options

These were compared on paper; only the last was built.

| Option | Why not, or why |
|---|---|
| Manifest in etcd, writes in a log | A snapshot is a pair (revision, index), and a flush must change both atomically. etcd would be on the query path, or nodes would need a rule for which pairs are consistent. etcd can also regress. |
| Deletes pushed to workers as mutable bitmaps | A write must find the segment of its ID, so it needs an index over all IDs or a fan-out to all workers, and is acknowledged only when a paused holder replies. Bitmaps need versions for older snapshots. |
| **Manifest edits as log entries; every node follows the log** | One integer is the snapshot. A write touches no segment. The cost is that every node applies every write. |

At the benchmark's 2,000 writes/s that cost is about 1 MB/s per node.

## The change history

A worker must decide whether a segment row is live at an arbitrary recent index. Two designs:

- Look up each changed ID in each local segment when the entry is applied, and stamp the row with its deletion index.
  The scan then tests an array, but every write costs one binary search per segment on the event loop, and a newly
  loaded segment must replay the history first.
- **Keep one table from ID to change indexes, and consult it only for rows that would enter the top k.** A write costs
  one hash insertion, whatever the number of segments. A query pays some hundreds of lookups.

The table is append-only, with a link from each change to the previous change of its ID. A snapshot is the table and a
length, so taking one is two word copies, and readers need no lock. Growing or trimming builds a new table; old
snapshots keep the old one.

## Sessions

A retry must not undo a later delete. Remembering only the highest sequence number per session would force a client to
send one write at a time. The table stores ranges of applied numbers instead: consecutive numbers collapse into one range,
so a pipelining client costs as little as a sequential one. Sessions expire by count, never by a clock, because expiry
must be equal on every node.

## Checkpoints include the tail

The first idea was to trim the log only up to the last flush, which keeps checkpoints small. But a collection without
automatic compaction, or one too small to train, is never flushed, and its log would grow for ever under upserts of the
same IDs. A checkpoint that includes the live tail rows makes trimming independent of flushing. The same workload would
also have grown the tail's memory, so the state machine rebuilds the tail when it stores four rows per live row.

## Dropping a collection

Deleting the catalog entry alone is wrong: a node with a stale catalog would answer from the old collection after a client
had recreated it and written to it elsewhere. A drop is therefore a log entry first, which every fresh read sees, and a
tombstone in etcd second. The first draft closed the log on applying that entry. A crash of all nodes before the
tombstone would then have left a catalog entry without a log, so files are deleted only on the tombstone.
