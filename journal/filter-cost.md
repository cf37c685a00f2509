# The cost of a filter

**Problem.** A client chooses up to 1,024 clauses and 2,000 elements per array. Their product decided how long a thread or the event loop was occupied; see [the bug](bug-filters-block-nodes.md).

## Records

`RecordMatcher` compiles a filter once. The bounds of all comparisons of a field divide its keys into intervals, and each interval has a bit mask of the comparisons that it satisfies.
An element then needs one binary search, and the clauses only test bits. The comparisons of one field under an `or` share a bit.

Merging clauses in `CompileFilter` was rejected. It helps only a flat `or`, and not the filters that logs already hold.
Refusing costly writes was rejected too: the state machine must apply old entries anyway, and the cost is now linear in the tail.

The estimates charge an element and a clause 30 ns each, although testing a bit takes less. That keeps the admission of scalar filters as it was. Sixteen sampled rows give the element count.

## Segments

The same table per segment would take up to 2.5 MB, for each of hundreds of segments in one request. So `RowMatcher` still evaluates clause by clause, but:

- For each block of an array column, it chooses the cheaper of the inverted index and the rows' elements. A fixed limit of 8 codes had sent every longer `in` to the elements.
- It estimates its time per row from the segment's own postings and array lengths. Counts, scans, searches and overlays take steps of about 1 ms by that estimate, and a worker admits scans by it. The constants are rough, and affect no result.

A scan can walk the IDs in order, or mark all matches and read their IDs. No statistic tells where the matches lie among the IDs, so it walks until that has cost as much as marking.
It then knows their number, and walks on until that has cost as much as reading their IDs. By those estimates, a page thus takes at most about twice the time of the better plan.

## Admission

Filtered counts and scans use a `LargeSearchScheduler` of their own. It learns the ratio of duration to estimate, so sharing the one of searches would let counts cause refusals of searches.

## Measurements

CPU time of three local nodes per request, in ms, as the range of three alternating runs on a loaded machine. Each row has a price and 20 of 20,000 tags. A scan has a limit of 100, and a search `nprobe` 20.

| Rows | Filter | Call | 0.4.0 | With the fix |
|---|---|---|---|---|
| 10,000 in the tail | `or` of 300 pairs of `in` on the tags | count | 2,084–2,169 | 71–108 |
| | | search | 399–431 | 65–69 |
| | One tag | count | 4.9–5.6 | 4.9–5.3 |
| | Half of the prices | count | 1.0 | **1.2–1.4** |
| | | scan | 1.4–1.6 | **2.0–2.3** |
| | | search | 0.6–0.8 | 0.6–0.9 |
| 200,000 in segments | The 300 pairs | count | 11,831–12,527 | 305–466 |
| | | scan | 5,214–5,522 | 436–600 |
| | | search | 524–632 | 23–46 |
| | A `not` that matches 0.1% | scan | 19–23 | 1.2–2.0 |
| | Half of the prices | scan | 1.6–1.9 | 1.4–1.6 |
| | | search | 0.6–0.9 | 0.6–0.9 |

So a single scalar comparison costs a count or scan 20 to 60 ns more per tail row. The new binary also stores updates as patches, and the two causes were not separated.

A first version charged the walk 64 rows of evaluation per ID. A scan with the 300 pairs then took 1,882 ms, since each word repeats the lookups of its whole block.
