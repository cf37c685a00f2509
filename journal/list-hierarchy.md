# Two levels of lists, and where the probe rule sits

This is a design on paper. Nothing here is built, and all figures are estimates unless they name a measurement.

## Problem

The mission's collection has 3 billion rows in 65,536 lists of 45,000. A search then probes about 2.4 million rows. On one million
text embeddings, 16 times the lists probed 4.4 times fewer rows at equal recall, which is the largest gain measured so far. The
[probe rule](probe-rule.md) had to be built first, and must not be thrown away when finer lists arrive.

## Options

| | One flat model of 1M lists | A shared model, and fine lists per segment |
|---|---|---|
| Memory per node at 768 dimensions | 3 GB of centroids on every node | 200 MB, plus the fine centroids of its own rows: 16 MB of float32 for 15M row copies |
| Routing | Must be approximate, inside the fingerprint | The shared ranking stays exact; 16 fine centroids per probed list on the workers |
| Training | One job over the whole collection, again after drift | Each segment's writer, so merges absorb drift |
| Message per query | 4 times the list IDs | As today, plus one cutoff |
| Loss | None | A fine list cannot cross a shared list's boundary, so it fits the rows less well |
| The rule's summaries in the manifest | 4 MB | 256 KB; those of fine lists stay in their segments |

## Decision

Two levels. The flat model is the comparison, not the plan: it makes every node pay for the whole collection, which is the fault
that stopped the run on 400 workers.

| Level | Belongs to | Chosen by | From |
|---|---|---|---|
| Shard | The manifest | The coordinator | The sum of its lists' estimated shares, against the cost of a message |
| Shared list | The fingerprinted model | The coordinator | The probe rule, as today |
| Fine list | One segment | The worker | Its own score, against a cutoff in the request |
| Block of 16 rows | One segment | The worker | Its bound, against the k-th key, as today |

The rule was shaped for this:

- **It scores lists, not a count.** A score is the logarithm of the hits per row, so one cutoff is optimal across shards, and a
  worker can apply it without knowing the other shards. That keeps results independent of which shards share a worker.
- **Shares add up,** so skipping a shard is the same decision as skipping a list, with a cost per message instead of per row.
- **A query's layers are separate from the lists' layer.** The coordinator evaluates them once. Their 48 outputs, 96 bytes as
  bfloat16, let a worker score fine lists with 240 multiplications each.
- **The margin is calibrated end to end,** so it absorbs the loss of the new level without a new mechanism.

## Open questions

- A list's rank is a feature, and a fine list has none. It could take its shared list's rank, or the feature could go.
- Fine lists make a shared list cheaper to probe, so the best search probes more shared lists and asks more workers. Skipping shards
  has to offset that. The two must be measured together.
- A freshly flushed segment has too few rows per list to divide. Its lists are scanned whole, under the shared list's decision.
