# Row liveness on a worker

## Problem

A segment never changes, but its rows die: by a delete, an upsert, or an import of the same ID. A worker must answer for
any snapshot of the last seconds, while bitmaps are replaced and segments are merged. The change history that it consults is
described in [snapshot-in-the-log.md](snapshot-in-the-log.md).

## The rule

A row is live at a snapshot unless the bitmap that *this snapshot's* manifest names marks it, or its ID changed after
the segment's base index and at or before the snapshot. `LiveSegment` is the only implementation, for scans, lookups,
counts, merges and new bitmaps.

Keeping only the newest bitmap per segment would be simpler, and wrong: it hides rows that an earlier snapshot still
has. The replacing row of an upsert is not in that snapshot's tail, so the ID would vanish. Loaded bitmaps are therefore
keyed by file, and stay until garbage collection removes the file.

## Tasks need no snapshot

A merge can take minutes, far longer than a snapshot is retained, and reads from holders that are at different indexes.

| Option | Verdict |
|---|---|
| Pin the transaction's snapshot on every holder | Pins must expire and survive restarts. A holder that restarts from a checkpoint cannot rebuild the snapshot at all. |
| Copy the source files to the builder | Stores a third copy during the merge, and sampling for training would move whole files for 1% of their rows. |
| **Each read uses its node's latest snapshot, at or after the transaction** | Built. |

The output's base index is the transaction T. A row that died at or before T is dead in every later snapshot, so it is
dropped. A row that dies after T is either dropped, or copied and then hidden by the history. The same argument lets a new
bitmap mark rows that died after T: it is published after they died.

## Exact counts

A segment's live rows are its rows minus the union of the bitmap and the changed IDs that it holds. A counter does not
suffice, because an ID can change twice or be in the bitmap already. So the worker caches the set of dead rows of each
segment, one bit per row, with the index at which it was computed, and extends it by the later changes. It iterates over
the changes or the rows, whichever are fewer. A request for an earlier index computes its own set, and an expired request
keeps its progress.

`GET /v1/collections/{name}` after 50,000 deletes, on four nodes of one loaded machine, one run:

| Collection | First call | Second call |
|---|---|---|
| 400 segments of 1,000 rows | 14 ms | 4 ms |
| 4 segments of 500,000 rows | 10 ms | 2 ms |

## An import against existing rows

An import marks the older rows of its IDs in bitmaps rather than in the history, which would need an entry for each of up
to 300M IDs on every node. Searching each imported ID in each local segment would take 300M × 30 binary searches per worker
at the target size. Instead the worker puts 4M IDs at a time into a hash table and passes over its own rows once per
table: an estimated 75 × 15M lookups. Segments whose ID ranges do not overlap are never read, so an import of new
ascending IDs costs nothing here.

## A wrong first version

A merge first tested a row's liveness and then read its vector, which verifies the row's checksum. But the ID comes from
a mapped array that is verified only at load. A zeroed page there turns IDs into 0; if ID 0 was deleted, the merge would
have dropped live rows without reading a checksum. It now verifies the row first, and does not trust a live count of 0
either.

Lookups, counts and new bitmaps read the same array, and have no row checksum to fall back on. On a running cluster,
zeroing one 4 KiB page of it in one copy made `get` return 990 of 1,000 stored rows, without an error. The IDs and their
index are therefore verified on use; see [segment-format.md](segment-format.md).
