# Scan loop

**Problem.** Twice the best Faiss configuration allows 135 µs per batched query and 238 µs per single query, for 145,000
rows in 27 lists of 20 segments.

All times are from one core of a Zen 5 virtual machine that ran other builds (load 6 to 30 on 32 cores). The same binary
varied by up to 45% between runs, so only interleaved runs are comparable. Routing is not included.

## Roofline

| Resource | Measured limit | Per query |
|---|---|---|
| Streaming 5 KiB runs | 18 GB/s; 23 to 25 with software prefetch | 2.9 MB: 116 µs alone, about a tenth of it in a batch of 1,000 |
| Sign kernel, cached | 4.2 billion rows/s at best for one query; 5.2 for four | 28 to 35 µs |
| One random cache line | 10 ns | 1,900 refinements: 19 µs |
| One random record, 9 lines | 45 ns | 256 reranked rows: 12 µs |

The sum is about 150 µs alone, if computation hides behind the stream, and 70 µs in a batch. The AVX2 kernel reaches
0.8 billion rows/s, so there computation is the limit.

The kernel looks up nibbles with `vpermb`, using the byte position as the upper index bits: 7 instructions per 32
dimensions of 16 rows, for a 5-bit query. The popcount form needs 12 for a 4-bit query, so it was not built for the
scan. The refinement does use it, since it handles one row at a time.

## Steps

`segment_benchmark DIRECTORY 10000000 128 2048 20 27`, µs per query. The last three rows are three alternating runs.

| Version | Single | Batch of 1,000 |
|---|---|---|
| One bit; compress and store after every block (two runs, not alternated) | 586, 604 | 288, 345 |
| Passing rows extracted in a second pass | 449, 505, 428 | 300, 340, 361 |
| Second bit; tiles of 64 blocks, with prefetches inside the kernel (`fe60b1f`) | 303, 353, 375 | 166, 233, 246 |
| Four queries per block; prefetch bursts; table instead of binary search for a row's segment (`5bdebbc`) | 255, 272, 274 | 157, 128, 168 |

The changes within a row were not timed separately. At a quieter moment, a nearly final version took 221 and 114 µs.

- **Wrong guess: the kernel's throughput decides.** It took 64 ns per 270-row run in the L1 cache and about 150 in the
  scan. Each call ended in a drained pipeline and a mispredicted loop over passing rows. Tiles that span segments pay
  that once per 1,024 rows, and also suit lists of 8 rows.
- **Wrong guess: a prefetch is free.** A reranked row cost 145 ns instead of 45, and the profile put 80% of that on the
  prefetch instruction. It appears to wait for its address translation, so with 150 instructions between prefetches few
  TLB misses overlap. A tight loop now touches 64 rows first. Bursts of 32 cost 8% more in all.
- **The same trick failed for the codes.** Touching every eighth upcoming block changed nothing, and touching every one
  cost 6 to 26%.
- **Prefetching the next list's directory entries** took a single query from 175 to 160 µs at 7.6 rows per list (7.5M
  rows, 32,768 lists, 30 segments, 64 probes), and changed nothing in a batch.
- **Ending the first phase at 16 × `k` rows instead of 64 × `k`** took that batch from 124 to 115 µs, and a single query from 160
  to 169. Long lists are unaffected.
- **Flat parameters.** Round size (0.75 to 2 × `k`), waiting rounds (2 to 16), tile size and planning window each moved the
  time by 5% or less. Waiting less reads more rows: 298 at 2 rounds, 252 at 6.

At 7.6 rows per list a query reads only 14,700 rows but takes as long as one over 145,000, because each of its 1,920
runs is a cache and TLB miss. That is the case for segments that own list ranges.

## Exact scans

One float64 distance per row and query costs 15 ns at 128 dimensions. When at least 16 queries visit a list, its rows
are encoded for the int8 screen of the tail, which has a proven bound: 2.2 ns per pair with 500 queries. With 13 queries
per list it gains nothing, because encoding a row costs about as much as their distances.

## The pipeline

With [sub-lists](sub-lists.md), the queries of a list read different rows, so the kernel for four queries was removed.
Each probe now passes four stages, one probe apart: find its runs, select sub-lists, scan, refine. A query that arrives
with a threshold skips the first phase. Each row below changes one thing, in CPU µs per query. The machine had a load of
45 to 75, so cells give the fastest of 7 interleaved rounds (5 at 768), and differences under 10% are unresolved.

| Change | 4M × 128: single | Batch of 1,000 | 16 with `max_key` | 500k × 768: single | Batch of 1,000 |
|---|---|---|---|---|---|
| None (89,000 and 22,000 probed rows) | 129 | 98 | 105 | 294 | 240 |
| No sub-list is skipped | 163 | 128 | 143 | 314 | 247 |
| No refinement stage | 127 | 115 | 121 | 275 | 236 |
| No prefetch of codes | 177 | 104 | 152 | 328 | 219 |
| Probes not grouped by list | 136 | 118 | 101 | 346 | 318 |
| AVX2 | 188 | 145 | 148 | 398 | 338 |

- **Huge pages,** as two processes that shared a core: 196, 155 and 170 µs with them; 274, 181 and 235 without.
- **The refinement stage gains nothing at 768 dimensions** while rows are cached, since one bit is then nearly enough. It
  stays, because each row that it discards is a disk read otherwise.
- **Refining through the scan kernel,** by gathering 64 rows into blocks, replaced scalar popcounts: 130 to 124 µs single
  and 103 to 95 batched. Prefetching each query's state and a one-pass heap update took a batch from 106 to 97.
- **Preparing a query** was 28% of a 768-d query. Tables by byte shuffles, three Hadamard stages per pass and fewer
  float64 passes took the query from 311 to 272 µs. A second accumulator in the kernel showed no measurable gain.
- **Lists of 7.3 rows** (1.8M rows, 8,192 lists, 30 segments, 64 probes), old and new program sharing a core, two runs:
  230 and 274 µs became 246 and 284 alone, and 121 and 164 became 155 and 223 in a batch of 1,000. That is a
  **regression**: eight queries per list used to share its plan and the kernel's loads.
- **Liveness checks** now run in a loop of their own, behind a Bloom filter. Their gain was not measured.

## Rows on disk

With all records evicted from the page cache, 100 single queries took 18.2, 21.1 and 22.1 ms each, as every row was a
synchronous page fault. After a round that is that slow, the next rounds now request all their pages first: 3.2, 4.8 and
5.5 ms, of which 2.2 is CPU. Doing so always would add a system call to every cached row. A memory limit was not set.

## Not tried then

Rotating a query once instead of once per list needs rotated centroids, and cancels at a large offset. A kernel for
several queries could return for the sub-lists that they share.

## One query at a time

With [projected codes](projected-codes.md) a query is prepared once, so the pipeline of probes was replaced: each stage now
takes the survivors of all lists together, the best ones first. A query on 10M × 128 with 2,048 lists and 31 probes reads
689 blocks of centroid codes and 2,800 of row codes, refines 870 rows and reranks 152. The true threshold would need 2,400
blocks and 710 refinements, so the order is nearly ideal.

On the loaded machine, a prefetched cache line took 3.0 ns in a stream, 3.4 in runs of 9, 4.5 to 5 in runs of 3 and 6 to 8
alone. A dependent load took 220 ns within 512 MB and 320 ns within 4 GB. Changes, each timed in interleaved runs:

| Change | Effect |
|---|---|
| Prefetching the next row within the distance loop, not in a burst | 768-d: 139 to 124 µs |
| Sorting 50 candidates by counting lower keys, in routing too | 768-d: 112 to 107 µs |
| Seeding from the nearest third of the centroid codes | 128-d: 82 to 80 µs; 103 to 100 with AVX2 |
| Ordering a batch by nearest list | 4 to 8% |
| Touching the first line of all runs in one tight loop | 5 of 245 µs in `worker_benchmark` |
| Refining 64 rows at a time, with one tight prefetch loop (not interleaved) | About 38 to 29 µs there |
| Touching every third to sixth block first | Nothing: the wait only moved. Removed. |
| Widening the query to float64 once | Under 2%. Removed. |
| 192 lines of prefetch instead of 64 to 96 | Slower |
| First rounds of 4 to 10 k blocks and 3 to 4 k refinements | Within 4% |

- **Compressing survivors within the kernel** was tried again, and the profile again put the time on it. A store whose
  address depends on a comparison appears to hold back later loads on this machine. The second pass returned.
- **A cluster worker gains least.** `worker_benchmark` gives it 4 queries with 4 lists each, the key of rank 100, four small
  segments and an evicted L2 cache. Over its 15 workers a query reads 1,260 blocks of centroid codes and 3,760 of row codes,
  refines 1,830 rows and reranks 318. Of 207 µs, blocks took 76, reranking 34, refining 25, centroid codes 24, preparation
  16, the lists' terms 13, selection 12 and finding runs 8. Memory alone needs 90 µs. The fixed costs that were expected to
  dominate are a fifth; the loose threshold and the far lists matter more.
- **The goal of halving a worker's cost was missed.** Five alternating runs of the final code gave medians of 317 and 207 µs
  with AVX-512, and 447 and 262 with AVX2. Three on an idle Zen 3 gave 450 and 331. Overlapping the stages of a request's
  queries was not built.
- **Lists of 7.3 rows regressed again,** from 158 to 184 µs alone and from 129 to 177 in a batch. Each of a query's 1,920
  runs now has terms of its own.
- **Rows on disk** take 2.1 ms per query, of which 1.75 is CPU.

## The last fifth

At 768 dimensions a batched query had to fall from about 100 to 60 µs. It fell to 80. Cells give the time relative to the
preceding version in a batch, as AVX-512 / AVX2, from 11 to 25 alternating rounds on Zen 5 at a load of 40 to 60. Identical
variants differed by up to 2%. [Routing](routing-sets.md) changed first.

| Change | 1M × 768 | Fashion-MNIST | 10M × 128 |
|---|---|---|---|
| `-mtune=generic` | 0.99 / 0.93 | 0.99 / 0.92 | 0.99 / 0.94 |
| The checksum inside the distance loop | 0.93 / 0.95 | 0.88 / 0.91 | 0.99 / 1.00 |
| A list's terms from float32 distances, under `l2` | 1.02 / 0.97 | 0.98 / 0.97 | 0.98 / 0.98 |
| Removing taken survivors in the threshold's pass | 0.98 / 0.99 | 0.99 / 0.99 | 0.99 / 0.97 |
| One rank search for routing and the scan, with an early exit | 0.99 / 0.99 | 0.97 / 0.98 | 0.98 / 0.99 |
| Prefetching centroid codes while the lists' terms are computed | 0.99 / 1.00 | 1.00 / 1.00 | 0.99 / 1.03 |
| Prefetching the next query's vector | 0.98 / 1.01 | 0.99 / 0.99 | 1.00 / 1.01 |
| A first round of 3 k refinements instead of 4 k | 0.97 / 1.04 | 1.00 / 0.97 | 0.99 / 0.99 |

The last three are within the noise here. The first of them stays because `worker_benchmark` gained 2 and 3% in two trials.

- **`-march=x86-64-v2` also selects a tuning,** which splits every unaligned 32-byte load and store in two, even in functions
  that target AVX2. The benchmark had 300 such loads, and has 19 now.
- **The checksum cost time by pausing the loads.** Only the distance loop prefetched the next rows.

| Tried without gain | Result |
|---|---|
| Interleaving a request's queries: touch or load the rows to rerank, prepare the next query, then rerank | 1.00 to 1.01 on a worker, 1.00 to 1.02 in a batch |
| Finding the next query's runs early | 0.99 on a worker |
| Prefetching row codes or refinement codes while their addresses are computed | 0.99 to 1.04 |
| Touching each 4 KiB page of the row codes first | 1.00 to 1.02 |
| Prefetching rows into L2 only, or without temporal locality; twice as far ahead | 0.99 to 1.01; 0.96 to 1.04 |
| Multiplying one block ahead in the AVX2 kernel | 1.01 to 1.02 on `catalog`, 0.97 on real data |
| Choosing a round's cutoff from 128 samples instead of 512 | 1.14 to 1.16, presumably from first rounds of fewer than k rows |
| Fewer reranked rows: a refined bound of 2.0 or 1.6 deviations instead of 2.5 | 0.96 to 1.00, for up to 0.0007 or 0.0023 of recall. At 128-d, 0.0025 costs 5% in probes. |

Three ideas were not built, because the profile bounds their gain:

- **A float32 screen of the reranked rows, or verifying only some.** Reranking 100 rows of 768 components takes 20 µs, and
  loading them 15. A screen loads the same bytes, and a row that is discarded unverified could hide a corrupt neighbor.
- **Projecting a batch with one matrix product.** The projection is 1.5% of a query at 768 dimensions.
- **A query path without allocations.** The scan reuses its memory. Routing and the results allocate, which is 2.5% of a
  single query at 128 dimensions, 1.6% at 768, and under 1% in a batch.

Merging the replies of 15 workers through `TopK` takes 2.3 µs with 7 candidates each and 5.3 with 50, so it was left alone.

**What is left is address translation and memory.** Without the loop that touches both ends of each row first, a query takes
15 to 17% longer. No other function has more than a sixth of the time, and moving prefetches only moves the wait.

## Rows under a memory limit

`segment_benchmark` ran in a memory cgroup, after its files were dropped from the page cache. 10M × 128 has 0.45 GB of resident
codes and 5.2 GB of rows, and 4,000 queries repeat.

| Limit | ms per single query | Of which CPU | With the key of rank 100, in batches of 16 |
|---|---|---|---|
| None | 0.10 | 0.10 | |
| 1 GiB | 1.9, 2.0, 2.2 | 1.8, 1.9, 2.1 | 2.2 |
| 640 MiB | 2.4 | 2.3 | |

The reads already overlap: a run loaded 1.4 million pages with about 4,000 major faults. The cost is the kernel's, about
13 µs per row: 19% reclaims pages, 11% inserts them, 30% submits the reads and 13% maps them. Direct reads through `io_uring`
would avoid most of that, but would need a row cache of their own for skewed traffic, and were not built.
