# Probing as if all rows were present, until the scan shows otherwise

## Problem

A [filter that matched every row](bug-broad-filter-probes-most-lists.md) cost many times an unfiltered search, while [deleted neighbors after a compaction](bug-dropped-neighbors-go-unnoticed.md) got no further effort.
Both rules decided from the request and the collection. What matters is whether the rows nearest to this query are absent.

## Options

| Option | Verdict |
|---|---|
| A limit of lists for every filter | [Tried on 300M rows](shard-selection.md#filters). A filter that excluded the nearest 2,000 rows had a recall of 0.927. |
| Decide by the share of matches | Needed, but 2,000 rows are a thousandth of the scanned ones. |
| Let workers report the near rows that do not match | They would read rows that the mask spares them, and dropped rows cannot be reported at all. Not measured. |
| **Read it from the distances of the hits** | Chosen. It needs no message or stored state, and covers filters, dropped rows and restored collections alike. |

## Design

The rows within a distance grow with a power of it, so the logarithms of the nearest distances are sparse near the first hit and dense near the last. Behind many absent rows, they are evenly spaced, whatever the dimension.
`HasNeighborGap` compares their mean offset from the last with that of the first. On uniform rows of 2 to 100 dimensions, it notices over 95% of the gaps of 400 rows, and reports up to 5% falsely.

A filtered search starts as an unfiltered one for 2 × `k` hits, with its limit, shards, cutoff and margins. It counts as *thinned* if less than half of the scanned rows match, or if its hits have a gap. The same holds for an unfiltered
search with a gap, unless the workers have shown that no near row was removed. A thinned search

- gets three further levels: with a gap always, and otherwise until its class is audited;
- has the limit of the rows that its hits span;
- repeats its first round with the default margins and no cutoff, and adds the nearest lists that it skipped;
- doubles its lists while their farther half holds over half of the permitted miss: beyond the limit, and with a gap from a million rows.

## Measurements

One run each, `k` = 50, with no audit. There were 400 queries, or 200 where the nearest rows of each are excluded; standard errors are at most 0.003. Cells have the recall and the mean lists.
The first collection is `embedding`, 4M × 64 in 4,096 lists, with the limit forced on. The second has the same rows in 320 virtual shards. The third has 1,040,000 × 128 means of two token embeddings of dictionary text.

| Matching rows | Limit, before | Limit | Shards | Text, before | Text |
|---|---|---|---|---|---|
| No filter | 0.963, 138 | 0.963, 138 | 0.967, 309 | 0.966, 102 | 0.966, 102 |
| 100% | 0.997, 592 | 0.974, 178 | 0.977, 383 | 0.990, 352 | 0.974, 153 |
| 60% | 0.997, 591 | 0.971, 193 | 0.974, 389 | 0.990, 351 | 0.970, 154 |
| 20% | 0.994, 596 | 0.992, 478 | 0.995, 612 | 0.988, 360 | 0.981, 222 |
| 1% | 0.996, 2,873 | 0.995, 3,048 | 0.995, 3,909 | 0.997, 844 | 0.995, 926 |
| 1,000 | 0.998, 4,086 | 0.997, 4,096 | 0.997, 4,096 | 0.997, 1,011 | 0.995, 1,020 |
| All but the nearest 30 | 0.994, 611 | 0.982, 311 | 0.989, 540 | 0.987, 300 | 0.975, 160 |
| All but the nearest 400 | 0.988, 675 | 0.978, 515 | 0.990, 703 | 0.973, 333 | 0.964, 213 |
| All but the nearest 2,000 | 0.983, 956 | 0.978, 995 | 0.985, 1,070 | 0.966, 402 | 0.961, 317 |

The last column predates the addition of skipped lists, and the doubling without a limit. The least recall@10 was 0.968. With every class counted as audited, the least recall of the first and the third collection was 0.958.

**Failed attempt.** A thinned search at first only continued from the lists that it had. With shards, those already exceeded the limit, so the near lists of skipped shards stayed unscanned and the farther half looked empty.
The last two filters had 0.950 and 0.945.

**Wrong guess:** that the estimate suffices behind a gap where there is no limit. On `embedding`, 1,250,000 × 128, it did not:

| Behind a gap | Filter of the nearest 2,000 | Nearest 600 deleted |
|---|---|---|
| Before all of this | 0.958, 415 | 0.946, 186 |
| Three further levels | 0.941, 308 | 0.952, 191 |
| The same without the tolerance of later rounds | 0.940, 301 | 0.952, 191 |
| Six further levels | 0.962, 400 | 0.971, 258 |
| **Three, and doubling by the farther half** | 0.984, 648 | 0.983, 443 |

Six levels are cheaper here, but no count of levels suits every size of gap.

## What remains

- **The CPU time exceeds the lists.** On the first collection, the filter that matches every row took 2.2 to 2.4 times the CPU time of no filter, for 1.3 times the lists. About a third of it evaluates the filter
  for every row of the probed lists, also those that the bounds skip. Filtered searches also have no predicted threshold.
- A thinned search from a million rows, or in an audited class, always has a second round.
- No collection above 4M rows was measured.
