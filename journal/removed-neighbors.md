# Checking for absent rows only near them

## Problem

The [check for emptied lists](bug-emptied-lists-mislead-probe-rule.md) doubles a query's lists if its last lists hold many hits. Its sensitive form applied to every query once a collection
had changed as many rows as one list holds. At 300M rows and 230 writes/s, that takes 75 s.

In [a trace of 60M rows](threshold-features.md#method), 4.3% of the queries were doubled, and a fifth of those more than once. Each added 178 lists and found 2.4 of its 52 candidates there.
That was 7% of all row codes for 0.2% of the recall, on which the calibration does not count. In a trace without writes, 0.01% were doubled. On 40 machines, one trial without any
check of late hits had 7.5 instead of 8.7 requests per query, and a p99 of 54 instead of 64 ms.

## Options

| Option | Verdict |
|---|---|
| Less sensitive limits | They were chosen at the target recall of deleted categories, and in a large collection nothing else protects those queries. |
| Require that more rows were removed, such as a share of the scanned ones | One list's rows suffice to remove all neighbors of a query. |
| Require an unusually high k-th key | The predicted threshold differs among coordinators, so it cannot select lists. A stored model could, but the keys of overlapping categories differ too little. |
| Count the removed rows per shard | The changes since the last fold have no known list, and alone exceed the limit. |
| **Let the scans report removed rows** | Chosen. Segments store such rows until a quarter of them are deleted, and the scan meets the near ones anyway. |

## Design

A worker returns the four lowest keys of the rows that it finds deleted or replaced. The sensitive check applies only if four of them are below the last key of the rule's sample, which has at least 32 rows.
Fewer only make the search resemble one for an eighth more hits. The count that decided before now covers only the rows that no segment stores any longer. Filters, supplied centroids and exact searches are unchanged.

The decision must not depend on thresholds or timing:

- Every threshold is at least the sample's last key, so all lower keys of removed rows are found.
- A row in a delete bitmap was skipped unread. It is now read while its bound is among the lowest four, so that its key is the same before and after a fold.
- An [early search](early-search.md) adds the keys of the candidates that it removes, and is repeated if the decision then changes.

## Measurements

The share of queries with a further round, with the reports of removed rows turned off and on in one commit:

| Data | Off | On |
|---|---|---|
| 1M `embedding` rows on 24 workers, 150 queries/s beside 230 writes/s, three alternating runs of 20 s | 3.5, 2.2, 2.4% | 0.09, 0.08, 0.16% |
| The same collection, the same 2,500 queries | 1.7%, 219.7 lists | 0.12%, 217.5 lists |
| 500,000 real embeddings of image patches, 1% of them deleted, the same 2,500 queries | 10.9%, 77.3 lists | 4.9%, 76.5 lists |
| The same with 500,000 real text embeddings | 10.8%, 178.5 lists | 3.8%, 172.7 lists |

On 40 machines, together with the end of the short first round, further rounds fell from 20% to 0.2% of the queries at 1,200 queries/s.
Queries of a deleted category had a recall of 0.987, 0.980 and 0.996 at `k` = 1, 10 and 50 before compaction, and 0.996, 0.981 and 0.996 after it.

The other queries lose the 0.2% of recall that the doublings added beyond the calibrated level. A segment without codes is no longer screened in batches while its removed rows are reported.

## What remains

Once merges have dropped a list's worth of rows, every query has the sensitive check again, for good. Avoiding that needs a count of dropped rows per list that survives rewrites and retrainings.
Under uniform deletes, most queries have four removed neighbors from about 8% of deleted rows on.
