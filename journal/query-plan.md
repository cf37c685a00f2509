# One plan per query, one loop per batch

## Problem

The coordinator's search was 14 functions in three files that passed each other continuations. No function showed the order of the
steps, seeding and widening could be tested only on a cluster, and a round required equal probe counts. A rule that chooses the probe
count per query would have cost one round per distinct count.

## Decision

`QueryPlan` names a query's next step without I/O, and one loop runs the steps of a batch.

| Question | Options | Choice |
|---|---|---|
| Plans at different steps | Run each group concurrently, or the earliest step while the others wait | The second. With the first, the queries that need no seed round would send their own messages. Not measured. |
| A later round | Scan all lists again, or only the additional ranks | The additional ranks, also when the workers route. A filtered scan of all lists still starts again, because the workers share the reads of queries with equal lists. |
| The additional lists | Subtract two roughly ordered rankings, or slice one in exact order | One exact ranking. Workers keep no earlier ranking, so they would have ranked twice. |

## Comparison with 0.1.0

Both binaries opened one data directory: 60,000 rows of dimension 64 in 36 to 40 segments, with deletes, a tail and outliers, under `l2`, `dot`, and
`cosine` with two fingerprints. We sent 27,000 queries with 30 sets of options, on 3 and on 8 nodes.

Hits, distances, attributes and `nprobe` were equal. `scanned_row_count` was lower for about 3,250 unfiltered widened queries, whose first
lists 0.1.0 scans and counts twice, and otherwise equal. `worker_count`, and `routing_count` with two fingerprints, differed in both directions;
they depend on the choice of replicas.

CPU time of all nodes for 12,000 queries, in units of 10 ms, in three alternating runs on a loaded machine:

| Nodes | Filter matches | 0.1.0 | Plans |
|---|---|---|---|
| 3 | No filter | 90, 91, 89 | 84, 83, 78 |
| 3 | 10% | 108, 120, 116 | 114, 116, 112 |
| 3 | 1.5% | 129, 122, 121 | 120, 122, 111 |
| 8 | No filter | 98, 110, 112 | 98, 97, 98 |
| 8 | 10% | 162, 161, 176 | 165, 165, 165 |
| 8 | 1.5% | 163, 174, 177 | 168, 176, 177 |

The first run of each binary followed the comparison, so its caches were warm. An eighth of the queries came from the drifted distribution, whose widening now scans less, which may explain the gain
without a filter. The run on 40 machines was not repeated.
