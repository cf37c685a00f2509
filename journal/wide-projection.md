# Wide projections for real embeddings

**Problem.** [32 axes](projected-codes.md) hold only a fifth of a text embedding's residual, so such rows had plain codes: 213 resident bytes at 768
dimensions, of which a scan reads 112 per probed row.

Times are CPU µs per query on one core of a Zen 5 virtual machine at a load of 28 to 46, with routing, at `k` = 50. Only interleaved runs are comparable,
and differences under 10% are unresolved. The machine has no cycle counter. *Loss* is the percentage of the true neighbors that a scan of all lists misses.

| Set | Rows × 768 | Source |
|---|---|---|
| `embedding` | 500,000 | The generator |
| Text | 100,000 | all-mpnet-base-v2 |
| Patches | 196,000 | ViT-B/16 patch tokens of 1,000 Fashion-MNIST images; the queries are from 100 others |

All have 512 lists unless stated.

## Roofline

Bytes are per probed row: 42,454 rows of `embedding`, and 9,824 of Text. The limit is for `embedding`, at the [measured](scan-loop.md#one-query-at-a-time) 3 ns per
cache line in a stream and 7 ns alone. The axes come from the L3 cache, at 55 GB/s.

| Stage | Plain: bytes, `embedding` / Text | Limit, µs | 256 axes: bytes | Limit, µs |
|---|---|---|---|---|
| Projecting the query | | | 19 / 80 | 14 |
| Centroid codes | 12 / 12 | 24 | 4 / 4 | 8 |
| Row codes | 97 / 99 | 193 | 36 / 37 | 72 |
| Refinement codes | 1.5 / 5 | 7 | 3 / 7 | 16 |
| Reranking | 9 / 30 | 17 | 11 / 36 | 23 |
| Total | 120 / 146 | 241 | 73 / 164 | 133 |
| Measured on `embedding`, with routing | | 309–365 | | 186–253 |

The code kernel had 63% of the plain profile, about 215 µs, against a limit of 217 for its two stages. Its 7 instructions per 32 bits of 16 rows are far from
limiting. So only fewer bytes could help. Blocks do not provide that: 97% of them pass, because 16 rows of such a list are hardly closer together than the list.

## Width and bits

`embedding` at 44 probes, with each list's own gains, in three alternating rounds.

| Axes × bits | Refinement bytes | Resident bytes | Refined rows | Reranked rows | Loss | Single query |
|---|---|---|---|---|---|---|
| Plain | 100 | 213 | 394 | 120 | 0.08 | 346, 365, 309 |
| 384 × 1 | 100 | 159 | 715 | 173 | 0.10 | 290, 272, 306 |
| **256 × 1** | 128 | 169 | 1,140 | 156 | 0.13 | 186, 249, 253 |
| 256 × 1 | 100 | 141 | 1,152 | 184 | 0.16 | 217, 277, 271 |
| 192 × 1 | 128 | 160 | 2,045 | 164 | 0.18 | 178, 257, 235 |
| 128 × 1 | 128 | 151 | 4,659 | 178 | 0.28 | 223, 306, 291 |
| 192 × 2 | 100 | 157 | 762 | 139 | **0.75** | 246, 296, 278 |
| 128 × 2 | 128 | 168 | 1,827 | 143 | **0.82** | 185, 248, 249 |

Two bits per axis lose too much, presumably because their narrow margin no longer covers the errors of the gain. They are not faster, so the number of bits is fixed
and only the width is chosen. Refinement codes of 116 bytes rerank 168 rows, and keep the total under 160 bytes.

## Held-out queries

A list calibrates its row gain on its own rows. In Patches those have near duplicates, whose differences lie mostly outside the axes, so the gains are too high.
The writer now holds out every fourth list. 128 of those lists' rows find their 4 nearest among 16,384 rows of the others. The mean *share* of those squared
distances within the axes selects the width, and its inverse limits every list's gain.

| | Text | `embedding` | Patches |
|---|---|---|---|
| Share in 128 / 256 axes | 0.60 / 0.81 | 0.60 / 0.76 | 0.42 / 0.61 |
| Sampled lists' own gains at 256 axes | 1.18–1.27 | 1.28–1.36 | 1.33–1.82 |
| Loss; refined rows, without a limit | 0.11; 581 | 0.16; 1,157 | **1.26**; 737 |
| **With the limit 1 / mean** | 0.09; 611 | 0.15; 1,162 | 0.33; 922 |
| With 1 / (mean + deviation) | 0.06; 803 | 0.07; 1,625 | 0.05; 1,567 |

No gain at all refines 2,467 rows of Text and is 30% slower than plain codes. Patches took 228 µs against 170 with plain codes, in one round, so a width needs a share of 0.7.
Patches and MiniLM text stay plain. DINOv2 embeddings of 384 dimensions, which were not used for tuning, get 128 axes and 83 bytes instead of 111.

## Near duplicates

100,000 noisy copies of Text's rows, with 2,000 unseen queries. Cells give the loss at `k` = 1, 10 and 50.

| Copies; noise | Plain | Wide, refined bound of 2.5 deviations | **2.7, up to 3.2 for small `k`** |
|---|---|---|---|
| 40; 0.002 | 0.05, 0.14, 0.03 | 0.55, 0.48, 0.16 | 0.10, 0.10, 0.09 |
| 16; 0.02 | 0.10, 0.15, 0.02 | 0.25, 0.27, 0.05 | 0.05, 0.06, 0.03 |
| 100; 0.05 | 0.15, 0.12, 0.09 | 0.60, 0.31, 0.21 | 0.00, 0.08, 0.11 |

The wider bound took Text from 152 to 160 µs, which is within the noise.

- **100 copies were four times slower than plain codes.** Their lists are so tight that they have their own origins, each of which projects the query again.
  A segment now stays plain if a tenth of its rows are in such lists.
- **Wrong guess: the [limited range](near-duplicates.md) of the gains caused that.** Lifting it for wide codes changed 4,092 µs to 3,612 in separate runs. It stays.

## Result

At recall 0.95, as the median and range of 7 interleaved rounds. The last two rows of `embedding` have 4 and 16 times the default lists.

| Data; lists; probes | Single: plain | Wide | Batch of 1,000: plain | Wide | AVX2, single: plain | Wide |
|---|---|---|---|---|---|---|
| Text; 512; 60 | 156 (125–197) | 160 (139–180) | 131 (118–143) | 140 (117–157) | 199 (178–250) | 199 (184–226) |
| `embedding`; 512; 58 | 508 (380–550) | **335** (299–359) | 407 (294–521) | **272** (196–289) | 637 (526–691) | **381** (339–460) |
| 2,048; 110 | 359 (336–431) | 349 (239–397) | 305 (269–357) | 262 (221–337) | 476 (416–586) | 378 (299–529) |
| 8,192; 271 | 641 (536–721) | 736 (666–825) | 405 (357–494) | 465 (364–517) | 884 (724–1,093) | 1,071 (796–1,247) |

**Wide codes gain 1.5 times at 56,000 probed rows, and no time at 12,000,** where the projection and the extra reranking cancel the saving. Memory falls by a quarter in both.
`catalog` has the same segment bytes as before, and took 69 µs against 70 in 21 rounds.

**More lists gain nothing at this size.** 4 times the lists need 1.9 times the probes at an equal total time, and 16 times double that time. Routing is exact, and each probe
reads a float32 centroid. Finer lists need cheaper routing and cheaper list terms first.

Against the best of five PCA and PQ codecs of Faiss, with 2,048 lists for both, `embedding` is 2.46 times as fast for single queries and 1.26 times in batches.
[Benchmarks](earlier-benchmarks.md#one-core-against-faiss) has the rates. The target of 2 is missed in batches.

In the recall suite, `embedding` at 300,000 rows and the images lost at most 0.43 for `k` from 1 to 10,000, with and without filters. Text and `embedding` lost at most 0.34 for
queries that were scaled or had no component outside the axes.

| Build, CPU s | Plain | Wide, one row per matrix pass | **Four rows** | Also in panels of 64 rows |
|---|---|---|---|---|
| Text, 5 rounds, with computing the axes | 2.2–2.7 | 4.8–5.7 | 2.9–3.8 | 2.8–4.0; removed |
| `embedding`, 3 rounds | 13.4–15.5 | | | 14.0–16.5 |

## What is slower or missing

- **Queries far outside the axes** refine most rows. With noise as large as the data's deviation, scans of all lists took 1.5 to 3.2 times as long as with plain codes.
- **40 very close copies** took 1.3 to 2.3 times as long.
- **Lists of about 60 rows** are 15% slower to search, and took 19 s to build instead of 10 in one run.
- **`dot` has no projection.** 512 axes were not measured on real data.
- **A batch shares no code loads,** which is where Faiss gains. Axes in bfloat16 would save at most 3%, by the profile, and were not built.

## Format

The upper half of the header's section count was always zero, and the projection flag was 0 or 1. They became feature flags and the axis count divided by 32, so version 1 is
version 2 without features, and one parser reads both. A segment without features is still written as version 1.
