# Stalls of the event loop under large writes

## Problem

A node has one loop, and its failure timeout is 700 ms. Three operations ran on it in time proportional to the data: restoring a checkpoint, applying a large upsert, and dropping the tail's rows at a flush.

The stall is measured as the slowest `GET /livez` of a client that sends one per millisecond. Four nodes with two threads each ran on a 32-core virtual machine whose load average was 30 to 90, so the figures are several times those of an idle machine.

## Checkpoints

The state machine now builds the new state on an executor, and the loop only swaps a pointer.

| A restarted node restores 2M tail rows of dimension 64 | Three runs |
|---|---|
| On the loop | 2,062, 2,765, 2,375 ms |
| Off the loop | 25, 47, 46 ms |

## Upserts and flushes

| Option | Verdict |
|---|---|
| Remove the copies in `ApplyEntry` | Leaves the insertion into the tail, which copies and encodes every row. Not tried. |
| Apply in slices, yielding between them | A checkpoint would see half an entry. Not tried. |
| **Apply the whole entry on an executor** | Chosen for payloads above 1 MiB and flushes of over 16,384 rows. |

Queries read immutable snapshots, so only two callers touch the state meanwhile. A capture gets the state before the entry, saved in constant time. A restore replaces the state, and the entry's result is dropped.

| Upsert of 61 MiB, median of 7 per run | Receiving node, also the leader | Node without a replica |
|---|---|---|
| All on the loop | 255, 194, 253, 304 ms | 185, 186, 194, 179 ms |
| Applied off the loop | 134, 174 ms | 9, 18 ms |
| Also validated and encoded off the loop | 54, 76, 75 ms | 10, 18, 13 ms |

The flush was not measured. The first version of the log's test state machine suspended for 1 ms at every seventh entry, which capped it at 7,000 writes/s and failed the throughput tests; it now suspends for large payloads only, as a collection does.

## What remains

The receiving node still splits the payload into fragments and serializes them as one message, which the leader parses, all on the loop. Sending each fragment as its own request would remove that. A search of the same collection waits until its node has applied the upsert, since its read index includes it.
