# Attributes and filters

All figures are for k = 50 and 300 unseen queries on `catalog` rows of dimension 128, unless stated otherwise. A filter
selects rows in one of three ways: *independent* of the vectors; whole *clusters* out of 1,000 around random rows; or a
*half-space* along the first principal component, which most queries lie outside of. Times are the CPU time of three
local nodes per query, on a machine with a load average of 40 to 60 on 32 cores. They vary by about 20% between runs, so
each table names the unfiltered time of its own run.

## How many lists to probe

A filter thins the lists, so the k nearest matches lie in more of them. The rule may use only the snapshot and the
request, and must give the same count for shared and per-segment routing.

Asking all workers for the filter's global selectivity was rejected without a trial. It adds a round trip, makes a
query depend on segments that it does not probe, and says nothing about a correlated filter. Instead, workers report the
matches in the lists that they probed. With `p0` the calibrated count, `T` the rows that `p0` lists hold on average, and
`r` = `nprobe` / `p0`, these rules were simulated on Faiss k-means lists, without quantization. Each cell is recall
(mean `nprobe`), for 1M rows in 1,000 lists with `p0` = 43:

| Filter | Least `nprobe` for 0.955 | Until k rows | From 2`p0` until 0.75`T` | From 1.5`p0` until `T`/`r` | **From 2`p0` until 1.5`T`/`r`** |
|---|---|---|---|---|---|
| Independent, 50% | 47 | 0.949 (43) | 0.988 (86) | 0.977 (65) | 0.988 (86) |
| Independent, 10% | 71 | 0.896 (43) | 1.000 (366) | 0.991 (176) | 0.996 (178) |
| Independent, 1% | 145 | 0.738 (43) | 1.000 (1,000) | 1.000 (1,000) | 1.000 (1,000) |
| Clusters, 1% | 261 | 0.583 (44) | 1.000 (1,000) | 1.000 (1,000) | 1.000 (1,000) |
| Half-space, 50% | 111 | 0.858 (43) | 0.985 (146) | 0.970 (105) | 0.977 (120) |
| Half-space, 25% | 291 | 0.703 (46) | 0.994 (418) | 0.973 (248) | 0.980 (260) |
| Half-space, 10% | 568 | 0.535 (72) | 0.999 (751) | 0.986 (528) | 0.994 (543) |
| Lowest recall of 54 cases | | 0.437 | 0.983 | 0.962 | 0.973 |

The 54 cases are the three kinds at six selectivities from 50% to 0.01%, on these rows, on 400,000 of them in 4,000
lists, and on 300,000 Gaussian rows of dimension 8 in 550 lists.

The first version was the second rule, on the guess that recall needs as many matching rows as an unfiltered search
scans. It needs far fewer: the least sufficient count grows 3.4 times for a filter that is 100 times narrower. The third
rule leaves too little margin for the losses of quantization, so the fourth was chosen. It still probes 2 to 7 times too
many lists for an independent filter. That is the price of one rule for all correlations: at 10%, the half-space needs 8
times the lists of the independent filter.

Matches are counted among stored rows, including deleted ones, as `T` is. After many matching rows are deleted or
replaced, recall can fall until compaction removes them; the result still has k rows.

## Where the filter is applied

| Version | Unfiltered | Independent 50% | 10% | 1% | 0.1% | 0.01% | Clusters 1% |
|---|---|---|---|---|---|---|---|
| Tested after reranking, like a deletion; direct reads at 1 in 512 rows of a segment | 408 | 722 | 11,696 | 38,318 | 418 | 257 | 21,828 |
| Masks on the code scan, the final `nprobe` rule, and sub-lists | 377 | 629 | 1,727 | 2,600 | 320 | 203 | 1,887 |
| Direct reads also at 1 in 64 rows of a list | 492 | 877 | 2,101 | 1,928 | 504 | 296 | 1,255 |
| Queries with equal lists share the direct reads | 462 | 746 | 1,746 | 1,292 | 216 | 175 | 877 |

Times are in µs, in batches of 50. The second row combines three changes, but the 1% columns probe all lists in both
rows. A late test fails because the threshold is that of the 50th *match*: at 1%, about 5,000 rows lie below it, and
all were read in float32. A direct read costs about 120 ns, and a list's query preparation and scan about 2.5 µs, which
suggested the limit of 1 in 64.

A directly read row has its distance as its key, and a scanned row the maximum of that and its bound. The choice between
the two therefore depends only on the segment, the list and the filter, never on the batch.

One wrong guess was removed before it was committed: scaling k by the inverse selectivity for the sub-list bounds. Those
bounds shrink only for a k below 32, so it had no effect at k = 50 and made small k less safe.

## The tail

The tail keeps each row's record and tests it when the row passes the distance screen. A narrow filter leaves the
threshold high, so most rows pass. On 20,000 tail rows and no segments, in batches of 50:

| | Unfiltered | 50% | 1% | 0.01% |
|---|---|---|---|---|
| A test per query and row | 113 | 170 | 392 | 568 |
| A test per row, shared by the batch | 165 | 234 | 257 | 299 |

## Representation

Keys are encoded so that byte order is value order. Every operator on every type then compiles to ranges of keys, and in
a segment to ranges of dictionary codes, so there is one comparison kernel and one boolean evaluator, which the tail
shares. Records name their fields. That costs log and tail bytes, but the tail, the segment writer and the JSON encoder
need no schema.

Workers return attributes with their candidates. A second lookup by ID would have to ask every worker, since list-range
segments span all IDs, and would fail for a segment that the query did not need.

## Cost without a filter

Two local clusters with 1M rows and no attributes, `nprobe` 42, measured alternately seven times, in µs per query:

| Change | Before: median (range) | After |
|---|---|---|
| Attributes on all paths | 442 (419 to 463) | 411 (383 to 438) |
| Masks in the scan | 467 (450 to 512) | 481 (445 to 542) |

Neither difference exceeds the noise, and the first cannot be a real gain. A segment without attributes has no attribute
section.

## Narrowing the gap to Faiss

Profiles of the three nodes, in batches of 50, showed a different cause at each selectivity:

| Filter | Cause |
|---|---|
| 50% | Comparing attribute codes took 20%, since each query evaluated its own lists, one word per call. |
| 10% | The same, and the second round scanned the first round's lists again without a threshold. |
| 1% | Direct reads took 37% and their float64 distances 29%. The worker's cost estimate divided a batch into small steps, each of which read all rows. |
| 0.01% | The 100 distances took 5%. The first round, with its routing, could never suffice. |

Each series alternated its builds. Cells are µs per query, one figure per run. Series differ in the machine's load, so compare
rows only within one, and with their unfiltered time. Each row adds to the one above.

| Series | Change | Unfiltered | 50% | 10% | 1% | 0.01% |
|---|---|---|---|---|---|---|
| 1 | Before | 162, 175 | 327, 347 | 790, 895 | 777, 950 | 134, 170 |
| 1 | Vectorized comparisons; the queries of a step share each list's mask and rows; int8 screen | 164, 187 | 283, 329 | 701, 830 | 576, 568 | 161, 140 |
| 1 | A round extends the last, or inherits its threshold; cached match counts | 200, 217 | 269, 330 | 540, 460 | 607, 505 | 86, 77 |
| 2 | The same build | 193, 200, 158 | 320, 333, 265 | 556, 511, 427 | 467, 564, 429 | 80, 86, 90 |
| 2 | Whole batches per step; a longer wait before stragglers divide a batch | 202, 187, 178 | 348, 329, 274 | 530, 425, 445 | 403, 377, 380 | 81, 74, 96 |
| 2 | Mask words kept for the whole request | 194, 178, 179 | 267, 278, 316 | 489, 468, 460 | 413, 358, 394 | 92, 75, 86 |
| 3 | Before | 169, 162, 158 | 278, 292, 291 | 784, 806, 740 | 730, 925, 863 | |
| 3 | All of the above | 164, 154, 163 | 282, 221, 229 | 481, 356, 381 | 387, 413, 333 | |
| 3 | **Direct reads up to 1 in 24 rows of a list, if the segment has at most 1 in 64** | 181, 135, 169 | 281, 218, 269 | 402, 430, 407 | 337, 334, 335 | |

The kept mask words gain at most a tenth at 50%, which is close to the noise. At 0.01%, the kernel's thread switches and locks now
take a quarter of the time and the distances 3%. The rest is the cost of any request with 50 hits, which a library call does not have.

These failed:

| Trial | Result |
|---|---|
| Steps of 64 queries and a few lists, as for an exact scan | 539 µs at 1%, and no gain for clusters. Each step encoded the queries and rescored its own top k. |
| Direct reads up to 1 in 32 rows of every list | No gain at 1%, and 1,065 and 998 µs instead of 585 and 617 at 2.5%, where queries share few lists. |
| Screened chunks of 4 MiB, with the mask's address stored in each piece of the scan | 310 to 334 µs instead of 335 at 1%; within the noise. |
| Starting at 1.5`p0` and stopping at `T`/`r` | Simulated: 67 lists instead of 88 at 50%, but a lowest recall of 0.962 instead of 0.972. |
| Widening by at most 4 first, and stopping when a round adds under a quarter of the top k | Simulated: 388 lists instead of 1,000 at 1%, but recall 0.960 for a half-space at k = 50, and 0.955 at k = 10. |

The simulations had 96 cases on four datasets, without quantization, which costs up to another 0.01. The last rule rested on a wrong
guess: that few new hits show convergence. For a half-space, the remaining hits are spread thinly over hundreds of lists. The
`nprobe` rule is therefore unchanged.

## Not done

- At 1%, the first round is still wasted, and a single query reads all 10,000 matching rows by itself.
- Single queries gained little: from 1,153, 3,280 and 1,354 µs at 50%, 1% and 0.01% to 1,184, 2,936 and 1,074, in one run each.
- Searches with different filters do not share a batch, so each costs its own messages.
- Attribute columns are resident even if no filter uses them.
