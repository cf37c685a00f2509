# Search by ID, groups and cursors

## Problem

A catalog shows one hit per listing, similar items, and further pages. Searches without these options must
not become slower, and the recall target must hold with them.

## Options

- **In the scan.** Workers would keep one candidate per group, and skip those before the cursor. That needs
  one round and has no depth limit, but every threshold, the widening rule and the calibration would have to
  know about groups. It was not built.
- **Rounds of ordinary searches,** chosen. `HitSelection` asks for 4k rows, and four times as many in each
  further round. A round excludes the groups that are already known with a filter, so a group of any size
  costs one round. An ordinary search passes one comparison, and its JSON decoder has four more fields.

The recall target is a mean over all ranks, and the last ranks are below it. A page or a set of groups may
consist of last ranks only, so a round's second half is not used. For a search by ID, searching for k + 1
would count the row itself, which is always found: at k = 1, a recall of 0.95 could be 0.90 for the other
hit. The row is held out instead, exactly as in a calibration.

The first round of a search by vector goes through batching, admission and audits. Further rounds use the
snapshot of its result. A search by ID needs its snapshot before its vector, so it is never batched. At most
128 such pinned searches run per node; they are not admitted by their cost.

Audits have since been [extended to the selected hits](selection-audits.md).

## Measurements

`bench/time_catalog.py`, one run each on a loaded machine, medians of 30 calls with k = 10:

| | 10,000 x 16 | 2M x 16 | 100,000 x 768 |
|---|---|---|---|
| Plain | 1.1 ms | 1.9 ms | 1.6 ms |
| By ID | 1.2 ms | 2.2 ms | 2.7 ms |
| `group_by`, five rows per group | 1.3 ms | 3.9 ms | 2.3 ms |
| After hit 100 | 2.2 ms | 4.9 ms | 6.3 ms |

A later run on 2 cores, at a load average of 100 to 150, found no call whose time grows faster than its work:

| Median, ms | 10,000 x 16 | 4M x 16 |
|---|---|---|
| Search: plain; by ID; `group_by`; after hit 100 | 1.2; 1.4; 1.7; 2.9 | 2.4; 3.4; 5.5; 7.3 |
| Count: a rare tag; a common tag | 0.8; 0.8 | 1.6; 9.5 |
| Scan: 100 rows; 10,000 with vectors | 2.1; 84 | 3.4; 130 |
| Export, once | 153 | 81,000 |

An export is bound by the Python client, which took 11 µs of CPU time per row at 16 dimensions and 46 µs at 768; the nodes took 4 and 29.

Decoding a plain search of 768 base64 components took 5.7, 6.4 and 5.8 us before, and 5.4, 5.9 and 5.3 us
after (`api_benchmark`, alternately). At 128 components it took 2.2, 2.7 and 2.6 us, and 3.2, 3.4 and 2.7 us.

On the image embeddings of the last column, 200 queries had a recall of 1.000 with each option, and no group
repeated in five pages. Plain searches had 0.999 there, so that does not show how the options behave near
the target.

## Limits

A cursor reaches the 10,000 nearest hits, and a deeper one is refused. With approximate search, a later page
could miss the best hit of an earlier group and return its second; it searches for more rows, which makes
that unlikely.
