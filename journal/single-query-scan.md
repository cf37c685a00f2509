# The scan of one query on one of 400 workers

## Problem

[On 400 workers](time-on-400-workers.md), a request has one query with a threshold, and about 5 lists of 17,000 rows. Earlier tuning had small lists, or no threshold.

A test program repeated such requests on one core: 1.5M `embedding` rows of 768 components in 88 lists, the key of rank 50 among 20 lists as the threshold, and a pass over 4 MiB
between requests. The machine was a Zen 4 virtual machine at a load of 40 to 65 on 32 cores. Its speed varied by 30%, so the compared programs ran at once on one core.
Every change keeps the results' bits, which a hash of all hits confirmed. `worker_benchmark` now has this workload, under `l2` instead of `cosine`, and with four small segments more.

## Roofline

A request with the list margin 2, which scans every row code here, and with the margin 1:

| Stage | Work | KB | µs before, margin 2 | Work at margin 1 |
|---|---|---|---|---|
| Projection and tables | 768 axes | 660 | 23 | The same |
| Centers | 102 | 78 | 11 | The same |
| Fine codes | 2,800 | 200 | 20 | The same |
| Expanding fine lists | | | 40 | |
| Row codes | 87,500 | 2,800 | 208 | 30,900 |
| Selection of rows | | | 16 | |
| Refinements | 740 | 95 | 30 | 590 |
| Stored rows | 30 | 46 | 16 | 30 |

A loop of only loads and prefetches took 18 to 20 ns per block of 512 bytes in a stream, which is 26 GB/s. All 3.9 MB then need 150 µs, against 385.
With 35% of the runs of 1 KiB, it took 30 to 46 ns per block, since [prefetches are dropped](#dropped-prefetches). So **pruning 65% of the fine lists saves only 20 to 50% of the memory time.**

The row codes took 35 ns per block, and were bound by computation: the samples followed the chain of dependent operations, half of them after the table lookups.

## Changes

Times are relative to the code before, with the margins 2 and 1. Each row includes the earlier ones.

| Change | 2 | 1 |
|---|---|---|
| Only blocks with a bound within the threshold are stored, behind a branch. Prefetches have constant offsets, one code serves full and partial blocks, and a block's descriptor is one vector. | 0.90 | 0.97 |
| If the first round has fewer than `k` / 4 rows within the threshold, the second takes all other lists, in the order of their addresses | 0.82 | 0.93 |
| The square root is taken once per fine list | 0.80 | 0.92 |
| A block's bounds are computed after the next block's sums | 0.77 | 0.91 |
| **All, with a prefetch distance of 128 lines instead of 80** | **0.77** | **0.89** |

| Final runs, µs | Before | After |
|---|---|---|
| Margin 2 | 383, 357, 337 | 295, 264, 267 |
| Margin 1 | 201, 194, 198 | 178, 173, 177 |
| Margin 1, no threshold | 377, 363, 388 | 355, 340, 361 |
| Margin 2, AVX2 | 489, 496, 443 | 423, 431, 420 |

`segment_benchmark` with 1M × 128 in 1,000 lists took 0.91 to 0.95 of its time, and 0.96 to 0.98 with AVX2, in two runs.
A scan with a filter keeps its growing rounds, since few matches in the first say nothing about the threshold.

## Wide scans

On 40 machines, audits spent over half of their time on refinements. The scan prefetched all selected records before it used the first, and so loaded them twice.
It now works in batches of 1,024. With the margins 4, 4 and 3, a request took 2,617, 2,155 and 1,974 µs before, and 1,639, 1,575 and 1,438 after. Batches of 64 or 256 were equal, and so were default requests.

## Dropped prefetches

**Wrong guess:** that scattered blocks are slow because the hardware prefetches the gaps. Shuffling the runs, their blocks or the lines of a block left 42 to 50 ns per block. But a loop of prefetches
without loads took 4 to 6 ns, which no memory delivers. So these processors drop prefetches, probably while their miss buffers are full, and the later load then waits. Requesting each line again recovers most of them.

The loop of only loads, in ns per block, twice on the development machine and once on each of three machines of the test cluster (Zen 5):

| Blocks ahead, to L2 | Zen 4, all runs | 35% of them | Zen 5, all runs | 35% of them |
|---|---|---|---|---|
| 17, and 2 to L1, as before | 26, 30 | 60, 50 | 38, 32, 32 | 58, 52, 74 |
| 16 and 8 | 21, 23 | 46, 38 | 29, 27, 24 | 50, 37, 47 |
| **24, 16 and 8** | 25, 19 | 29, 29 | 23, 24, 24 | 36, 32, 36 |

The real scan on Zen 4 is mostly bound by computation, so a request gained only 1 to 3% with the margin 1, and lost 1% with the margin 2. Against a single prefetch without one to L1, alternating by request, it gained 3 to 6% with the margins 1 and 1.2, and nothing with 2. Four prefetches were 2 to 4% slower than three.
The change was made for Zen 5, whose kernel took 57 ns per block
of probed rows before all changes here; **its gain in the real scan there was not measured.** With AVX2, three prefetches cost 2.5% and two nothing, so it has two.
The prefetch to L1 is gone. It had gained 6% of this loop on [Emerald Rapids](scan-cost.md), which was not measured again.

## No gain

- Discarding blocks without a branch, by advancing the output index: 1.04. The next block's stores then wait for the whole chain.
- Chunks of 32 blocks in the L1 cache, with one pass for the sums and one for the bounds: 1.02. **Wrong guess:** that the 140 bytes of scratch memory per block were the cost. It was the instructions.
- Interleaving 4 or 16 address ranges: 1.03 to 1.09, although the loop of only loads gained a third from it. Descending addresses: 1.01.
- Prefetching a refinement record as soon as its row passes: 1.02.
- Prefetching refinement records between the table lookups of earlier ones: 1.00, and 1.02 in a wide scan.
- Prefetching all stored rows of a batch to the L2 cache first: 1.00.
- Prefetching the centers or the axes to the L2 cache, or the centers and refinement records repeatedly: 1.00.

## Not built

- **Preparing the query on the coordinator** saves 20 µs per request, but its coordinates add 1.5 KB, which cost 12 µs on the test cluster's network. The vector must travel too, for the exact distances.
- **Reading fewer stored rows by their order.** A request has about 3 of the 50 hits, so no row lowers its threshold. Only a tighter threshold or longer refinement codes would help.
- **A path for the lists of small segments.** With 46 lists of 1,750 rows, two segments with 20 rows per list added 8 to 18% to a request, or 0.25 µs per list. Most of that is their row codes, which no fine list prunes,
  and 13% more refinements. Scoring a shared center only once would save about 2%.

## What is left

With the margin 1, a request reads 2.1 MB, which is 80 µs as one stream and about 115 µs with the gaps, against 175. No stage but the row codes has over a tenth of it.
On 400 workers at 12,000 searches per second, after all changes of this release up to `465bb9dd`, the query threads took 9.0 ms per query, and now included the event loop. They had taken 23 ms, and the loops 6.
In two machines' profiles, row codes were 29 and 31% of that, the kernel 12 and 20%, the projection and the fine codes 5 to 7% each, and refinements 6 to 7%. A machine read from its disk 3 times per second.
A further factor needs fewer bytes: smaller lists, narrower margins, or fewer workers per query.
