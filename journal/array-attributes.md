# Array attributes, count and scan

## Problem

A marketplace could not filter tags, add an attribute, or count and export rows.

## Arrays

An array is one attribute of a record, whose key lists its elements. That keeps their order, repeated
elements and the empty array, and the log, the tail, imports and backups carry it unchanged. A segment
serializes the column like any other, as a dictionary of whole arrays, so the file format did not change.
Loading splits the arrays into a dictionary of elements and an inverted index.

The first version kept the elements per distinct array, to save memory. A row's array was then two cache
misses. The second keeps them by row, and reads the posting lists if a comparison has at most eight
codes. Medians of 30 calls on 2M rows of 16 dimensions with three tags each, for the most frequent tag:

| Call | Per distinct array | By row, with posting lists |
|---|---|---|
| Count | 48.2 ms | 7.4 ms |
| Scan of 100 rows | 7.5 ms | 2.5 ms |
| Filtered search | 23.7 ms | 3.2 ms |

Each column is one run of `bench/time_catalog.py`, with three nodes and the client on three cores of a
machine whose load was 55 to 95. The second run also had a new segment scan. The unfiltered search took
1.9 ms in both, but calls that no change concerned were up to five times slower in the first.

All operators of one comparison must hold for the same element. Otherwise `gt: 10, lt: 13` would match
`[5, 20]`; `and` expresses that meaning.

## Added attributes

A segment without a column already matched no comparison, so a declaration is only a log entry. A node
validates against its latest schema, which may be outdated. A fresh read before each write would cost a
round trip, so a call is instead repeated if it was invalid and the schema has grown since. The refusal
already read the log, to detect a recreated collection.

## Scan

A page takes two rounds: each worker returns its lowest IDs, and the coordinator reads only the rows that
remain. With one round, every worker would send a whole page of vectors. A worker walks a segment's index
by ID, unless the filter has fewer than sqrt(limit x rows) candidates, which it then reads directly.

| Median | 10,000 x 16 | 2M x 16 | 100,000 x 768 |
|---|---|---|---|
| Count | 3.6 ms | 1.2 ms | 0.6 ms |
| Count of a rare tag | 3.0 ms | 0.7 ms | 0.6 ms |
| Scan of 100 rows | 4.2 ms | 1.4 ms | 1.4 ms |
| The same, of a rare tag | 4.3 ms | 2.2 ms | 1.0 ms |
| Scan of 10,000 rows with vectors, in Python | 70 ms | 104 ms | 694 ms |
| Export, once | 0.1 s | 24 s | 7.3 s |

The first column is from the earlier and more disturbed run.

## Export

Each page is its own snapshot. The backup calls would give one snapshot, but no filter and no order.
An attribute may be named `id` or `vector`, so the export's own columns get underscores until their names
are free, and the schema's metadata names them, the metric and the types.

The importer used to take the only list of numbers as the vectors. Preferring any list of floats would
mistake a bounding box for the vector beside an int8 embedding, so a list of integers is an attribute by
default only if it is shorter than the one list of floats.
