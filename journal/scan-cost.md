# The cost of a scan per code

**Problem.** In a cluster, the scans of [the codec](list-codec.md) took most of the query threads' time, and the row codes
half of that. Every change here keeps each bound's bits, so equal results were the test of each step.

Figures are CPU time with AVX2, on an Emerald Rapids virtual machine at a load of 45 to 140 on 32 cores. It has no hardware
counters. The AVX2 reference machine was not measured.

## Where the time goes

Temporary counters in four nodes, `embedding` 600k x 768, a minute after the load, before the class was audited:

| Scan of one worker | Per query | Lists | Row codes | Refined | Read |
|---|---|---|---|---|---|
| Without a threshold | 0.5 | 145 | 72,700 | 2,400 | 141 |
| With one | 2.6 | 98 | 42,300 | 1,170 | 65 |

These scans had no [cutoff](list-cutoff.md), and took about 145,000 row codes per query. With a cutoff, 88 lists took 30,000.
So a cluster is slower than one process mainly by the number of codes, and not by their cost.

## The limit is memory

A test program scanned blocks of 16 codes of 32 bytes, in runs of 1 to 3, from 1 GiB of huge pages. Nanoseconds per block,
on two cores:

| Loop | Uncached | Cached |
|---|---|---|
| Loads only | 72; 42 | 7; 6 |
| Before: 9 prefetches to L1, then the lookups | 102; 70 | 38; 32 |
| The same to L2 | 94; 62 | 41; 34 |
| One prefetch to L1 per word | 92; 65 | 38; 32 |
| One to L2 per word | 86; 55 | 40; 33 |
| **And one to L1, two blocks ahead** | 80; 51 | 36; 32 |
| One to L2 per word, byte planes | 88; 57 | 35; 27 |

Distances from 6 to 24 blocks were equal, and so was touching a block's page earlier. I had expected the shuffles to be
the limit. They are only for cached codes.

## Each change's gain

`engine_benchmark search`, routing included, k = 50, margins 0.8 and 0.6: `embedding` 300k x 768 with 100 of 548 lists and the
cutoff 1.16, and `catalog` 1.5M x 128 with 40 of 1,024 and 1.2. The programs alternated for 100 to 200 rounds of 20 queries,
with a pass over 300 MiB between rounds. Values are median ratios to the previous row.

| Change | `embedding` | `catalog` |
|---|---|---|
| Prefetches spread over the words, to L2 and then L1 | 0.95 | 0.94 |
| All selected refinement records prefetched to L2 | 0.96 to 0.98 | 0.99 |
| Blocks of a fine list copied from one value; `SelectValues` without reloads | 0.98 | 0.98 |
| Resident codes in byte planes | 0.97 | 0.97 |
| Constant sizes for full blocks | 0.98 | 0.97 |
| 16 queries per pass over the basis, instead of 4 | 0.99 | Not measured |
| **All, measured directly** | **0.89 to 0.93** | **0.91** |
| All, with AVX-512 | 0.95 | 0.93 |

The product of the steps is 0.85, so single steps are uncertain by about 0.01 each. Byte planes cost AVX-512 one permutation
per word, which was not measurable. They exist only in memory: `ArrangeListCodes` converts a list when its segment opens.

In four nodes on three cores, at 500 queries per second, alternating (µs per query, from `perf`):

| | Before | After |
|---|---|---|
| Query threads | 1,347; 1,749; 1,893 | 1,722; 1,742; 1,771 |
| Of these, `src/codec` | 871; 1,115; 1,169 | 1,068; 1,045; 1,041 |
| Row codes | 434; 549; 587 | 497; 495; 493 |
| Projection | 57; 74; 73 | 76; 71; 75 |

In the first run, unchanged functions were also a quarter faster. The refinements' prefetch gained nothing here. Neither
did the projection, presumably since a request held few queries. With a linger of 70 ms instead of 10, one pair of runs gave
71 and 61 µs for it, and 1,139 and 981 for the codec.

## No gain

- Prefetching only a record's first line early, and the others between the lookups: 37 µs for the refinements, against 34
  before and 30 with the chosen form.
- Refining 16 rows after each 16 that are gathered, 64 rows behind: 33 µs against 30.
- Prefetching centers and rows to L2 instead of L1.

## Not built

- Entries of 7 bits would save 4 of 22 operations per word, but double the rounding error of every bound.
- Scanning a list once for all queries of a batch would share its loads, but a query scans only 1 to 2% of 3M rows.
- A distance directly from float16 would save the conversion, 2% of the time.

`engine_benchmark` takes its cutoff from the approximate order of `SelectLists`, so 10 of 2,000 `catalog` results differed
between instruction sets, before these changes too. Without a cutoff, none did.

## Against Faiss, on held-out text embeddings

One run at commit `61fa893` on one core, at a load of 40 to 50, on 500k x 768 real text embeddings that no change was tuned
on. The script chooses each engine's search settings, as in [list-codec.md](list-codec.md). Recall@50 was 0.954 to 0.955.
Queries per second are medians and ranges of 3 interleaved rounds.

```sh
scripts/compare-faiss --lists 2048 --sivf-lists 707 --rounds 3 --instruction-sets avx2 avx512 --jobs 3 \
  --dataset TEXT --codecs 'sivf|PCAR384,PQ192x4fs|PCAR192,PQ192x4fs'
```

| Mode | sivf | Faiss IVF-PQ | Ratio |
|---|---|---|---|
| AVX2, batch | 4,469 (4,043 to 4,545) | 2,477 (2,306 to 2,488) | 1.80 |
| AVX2, single | 3,946 (3,727 to 4,055) | 1,538 (1,454 to 1,624) | 2.57 |
| AVX-512, batch | 6,071 (5,768 to 6,554) | 3,003 (2,830 to 3,196) | 2.02 |
| AVX-512, single | 4,669 (4,632 to 4,913) | 1,573 (1,529 to 1,599) | 2.97 |

The target of 3 times Faiss is missed in all four. Faiss had one list count and two codecs, so a full sweep can only lower
these ratios. SymphonyQG was not run.
