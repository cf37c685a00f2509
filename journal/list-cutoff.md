# Which fine lists to scan

**Problem.** In a cluster, the scan of row codes took as long as if no fine list were pruned. Lists were pruned only by
their bounds against the threshold. The default bounds must lose under 1% on any data, so they are wide, and a worker's
threshold is a prediction or its own k-th key, which both exceed the final one.

The datasets are those of [list-codec.md](list-codec.md). The first two tables are computed offline from exact fine centers.

## A loose threshold

Rows scanned by bounds that lose 2%, when the threshold is too high by:

| | 0 | 3% | 6% | 10% |
|---|---|---|---|---|
| `embedding`, 128 lists | 24,100 | 30,800 | 38,100 | 47,700 |
| `catalog`, 48 lists | 12,000 | 13,700 | 15,600 | 18,100 |
| Patches, 10 lists | 1,130 | 1,380 | 1,650 | 2,010 |

## Rules

Rows at a loss of 2%, and the rule's constant. D is the squared distance from a fine center, and C that from a shared centroid.

| Rule | `embedding` | `catalog` | Patches |
|---|---|---|---|
| Bound against the final threshold (cosine) | 24,100 (0.30) | 12,000 (0.44) | 1,130 (0.21) |
| **D over C at a tenth of the probed ranks** | 21,800 (1.18) | 11,900 (1.22) | 1,260 (1.25) |
| At a third | 22,900 (1.05) | 11,700 (1.03) | 1,630 (1.14) |
| At the last | 26,900 (0.96) | 12,300 (0.89) | 2,760 (1.04) |
| At a tenth, both with half their squared radius | 20,400 (1.09) | 12,700 (1.08) | 980 (1.04) |

The cutoff equals the ideal threshold without knowing it, and its constant varies far less among datasets. The radii gain
6 to 22% on two of them and lose 7% on the third, and would need a radius in each fine entry and at the coordinator.

I expected the spread of a list's residuals to predict the cosine that bounds need. It does for `catalog` and `embedding`,
but patches have the greatest spread and need the least.

## Decision

The request carries one cutoff per query. Beyond it, a fine list's bound rises by 8 times the excess. So no row is hidden:
if fewer than k rows lie within it, the others follow. Bounds still depend only on the request and the segment.

With the real codes, `embedding`, 110 lists, row and refinement margins 0.8 and 0.5:

| Multiple | None | 1.25 | 1.2 | 1.15 |
|---|---|---|---|---|
| Rows, `l2` | 45,300 | 34,700 | 28,500 | 22,400 |
| Loss, `l2` | 1.0% | 1.3% | 1.8% | 2.6% |
| Rows, `cosine` | 47,700 | 36,300 | 30,800 | 25,200 |
| Loss, `cosine` | 1.2% | 1.5% | 1.9% | 2.6% |

Hence 1.14 for a loss of 2%, and 0.048 more per halving. The effort level sets the loss to 0.2 of its accepted miss ([why not 0.4](scan-margins.md)). Under
`cosine` the routing distance is to a centroid of length 1, so each local list converts the cutoff by its center's length.

The cutoff assumes that the hits lie as near as those of stored rows. So filters, `dot`, unusual queries, small collections
and an explicit `nprobe` have none. Deletes can move the hits outward too. The probe rule then asks for a further round, and
that round repeats the first without the cutoff, [if the hits lie far beyond it](scan-margins.md).

## In a cluster

Four nodes, `embedding` 400k, 100 writes per second, at the share of 0.4. Until its class was audited, a search had no
cutoff, probed 250 lists and reached a recall of 0.987. Afterward a scan with the cutoff took 18,000 row codes, and the
recall was 0.965 (96 queries). The 19% of the scans without one, which were further rounds and unusual queries, took 55,000 each.
