# Auditing the hits that a request returns

## Problem

The recall target is a mean over the ranks of a top `k`. `max_distance`, `group_by` and `search_after` return a part of those ranks, and that part [can hold all misses](bug-search-options-miss-recall.md).

## Options

- **A fixed headroom for each option.** The needed level depends on the data. Not built.
- **Auditing each round as an ordinary search.** That repeats the mistake: the round reaches its target, and the selection does not. Not built.
- **Repeating the whole selection,** chosen. `SearchAudit` runs the request's own `HitSelection` over the served levels, over each trial level, and over reference searches. An ordinary search is a selection of one round, so there is one path.

Each of the 16 combinations of `id`, `group_by`, `search_after` and `max_distance` has its own 60 classes. In one common class, easy searches by ID would hide hard ones by distance.
The indexes of the former classes are unchanged, and the manifest stores levels only up to the last class in use.

A class describes the request, not a round. Each round has at least the level of that class, and the calibrated level of its own `k`. The first round decides the query's type.

A hit of a group counts only at the distance of the reference's hit, since the group's second row is often nearer than the last group.

A selection by distance or group can consist of first ranks, and the request reveals that. Until its class is audited, it has the greatest calibrated level of all smaller `k`.

## The reference

The reference scans the codes with wide bounds, and an exact search verifies it in the nearest lists, up to 2^24 components. On sparse rows, the codes also lose neighbors in the other lists.
While the verifications of a class find a mean loss above a tenth of the permitted miss, they now scan up to 2^28 components per worker.

Doing so after any loss was rejected: one lost hit in 50 would cause 64 such scans. Calibrations keep the smaller limit, because they have no CPU budget.

One run each on 140,000 × 1,024 TF-IDF rows of 12 terms, with `k` = 1 and a true recall of 0.985:

| | `measured_recall` after 50 to 125 s |
|---|---|
| 0.4.0 | 0.993 to 0.998 |
| Now | 0.981 to 0.988 |

## Costs

Medians of 200 unaudited searches with `k` = 10 on Gaussian clusters of 16 dimensions, in two alternating runs on three cores of a saturated machine. A cell has milliseconds and scanned rows.

| | 10,000 rows, 0.4.0 | Now | 1M rows, 0.4.0 | Now |
|---|---|---|---|---|
| Plain | 0.74, 1.23; 2,388 | 0.75, 0.73; 2,388 | 1.02, 1.05; 34,741 | 1.15, 1.05; 34,741 |
| `id` | 1.26, 1.41; 2,337 | 1.21, 1.30; 2,337 | 1.73, 1.48; 35,796 | 1.85, 1.90; 35,796 |
| `group_by` | 1.19, 1.24; 3,230 | 1.01, 1.24; 4,071 | 1.90, 1.93; 51,282 | 2.32, 2.65; 51,282 |
| `max_distance` | 0.85, 1.02; 2,388 | 0.77, 1.35; 3,082 | 0.92, 1.30; 34,741 | 1.19, 1.10; 34,741 |

The cause of the longer times at 1M rows is not established. They scan the same rows, but beside more audits.

## What remains

- Requests of one class with different distances or attributes share one mean.
- Audits still starve on a saturated node.
- Above 2^28 components per worker, the reference can still share a part of the codes' loss.
