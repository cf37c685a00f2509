# Publishing an import

## Problem

An import is an atomic upsert of up to billions of IDs. Older rows with those IDs may be in segments, in the tail, in the
output of a running merge, or earlier in the same import. Building takes minutes, during which flushes must continue.

## Options

The first three were compared on paper.

| Option | Assessment |
|---|---|
| Log every imported ID as a change | 2.4 GB of IDs for 300M rows, applied and kept by every node. |
| Resolve repeated IDs in each query | An old row must be hidden even when its replacement is in no probed list, so every candidate needs a lookup in other workers' segments. |
| Lock everything for the whole import | Blocks flushes for minutes. |
| **Build without locks; write bitmaps in a short transaction** | Queries pay nothing. The transaction reads IDs only where ID ranges overlap, so an import of new ascending IDs reads none. |

The transaction locks the tail and all segments. It aborts running flushes and merges rather than waiting, which also
settles the case of a merge whose output would contain a replaced row. Repeats within the import depend on no other
state, so their bitmaps are written before the transaction.

A new bitmap must be synced on every holder. If one is down, the import copies that segment to another worker instead of
waiting for the repair delay. A fold has no client waiting, so it skips such segments.

## Placement

All parts are often on one node, the client's endpoint. Building where the parts are would use one worker. Choosing the
builder first and the holders afterwards writes a third copy whenever the builder is already full. So the holders are
chosen first, and the one that has built the fewest rows builds. The node with the parts is preferred only while it is
within half a segment of the least loaded worker.

Measured with `sivf import` through one endpoint, on four local nodes of a 32-core machine with a load average near 20.
Each is one run of `catalog` rows of dimension 128, including upload, training and calibration:

| Rows | Segments | Seconds | Copies per node |
|---|---|---|---|
| 1,000,000 | 20 | 4.5 | 10, 10, 10, 10 |
| 600,000 | 600 | 6.1 | 300, 300, 300, 300 |

With 600 segments on 40 workers, the placement test finds no pair of workers that shares more than 3 of a worker's 30.
