# The projection filter

## Problem

After `exact-screen.md`, batched routing over 65,536 centroids took 72–95 µs per query against a roofline of 21–25, and
a single query read 9 MB. Selection dominated: about 1,450 rows were deferred while the threshold converged. Assignment
took 30 µs per row, which was already near the roofline of a full int8 pass. So both needed less work, not a faster loop.

Times are µs per query on one core of a shared Zen 5 machine at a load average of 50, where everything ran about 1.5
times slower than in `exact-screen.md`. Centroids were trained on 3M catalog rows. Versions ran alternately, and a hash of
all returned lists was equal in every run.

## Idea

An orthogonal projection never increases a distance. 32 principal components hold 91% of the variance of the centroids and
87% of that of catalog rows. One scale for all rows makes the bound an integer distance, so the pass needs 8 `vpdpbusd`
per 16 rows instead of 32, no float arithmetic, and 36 bytes per row instead of 140. Its roofline is 5–6 µs per query.

Blocks of 16 centroids, of 4,096, that an ideal threshold keeps (NumPy, 40 synthetic queries):

| Components | Variance | k = 1 | k = 64 | k = 64, with the 0.25 that quantization adds to the threshold |
|---|---|---|---|---|
| 32 | 0.90 | 2 | 328 | 513 |
| 48 | 0.94 | 1.4 | 208 | 348 |
| 64 | 0.97 | 1.1 | 142 | 252 |

## Steps

| Version | Batch 1 | Batch 4 | Batch 32 | Assignment |
|---|---|---|---|---|
| Screen alone | 223–303 | 76–144 | 74–118 | 32–51 |
| One minimum per block, then the screen on the surviving blocks | 150 | 160 | 96 | 15 |
| One byte per row, then the screen on row-major copies of the surviving rows | 119 | 66–88 | 69–94 | 19–27 |
| Saturating packs as intrinsics; minima over 512 rows to skip in selection | 90–120 | 67–88 | 69–76 | 14–16 |
| Centroids and row-major codes in huge pages, prefetching 24 rows | 87–100 | 58–65 | 55–63 | 14–15 |

- **Blocks were the wrong unit.** The guess was that centroids sorted by locality would put the survivors into few blocks.
  About 1,250 rows survive, in 500 blocks, so a query still read 1.1 MB that no other query shared.
- **The first build took 270 µs.** A second caller stopped clang from inlining the multiply loop, and its 16 sums went to
  memory. Each kernel now instantiates it with its own type.
- **Portable clamps** compiled to 13 instructions per 64 rows, against 6 with `vpackssdw` and `vpackuswb`.
- **Seeding.** The 2k rows of the lowest levels give the threshold before any row is deferred. 2, 3, 5 and 6 rows per
  result were equal within the noise, and so were 4, 8 and 16 queries per pass.
- With 2,048 lists, too many rows survive for k = 64, but the seeded threshold alone gives 25 → 21 µs, and assignment
  2.8 → 2.35 µs.

What remains at batch 32: the scattered screen 29% (about 1,500 rows of three cache lines each, before huge pages), the
filter's pass 17%, collecting rows 10%, and rescoring, thresholds and sorting about 25%.

## Tail

The 50th neighbor among 300M rows lies at a median squared distance of 12.7, which almost no tail row reaches. With that
threshold, 40,000 rows take 12–13 µs instead of 23 at batch 32, and 17 instead of 33–34 at batch 4.

A chunk's filter takes about 3 ms (estimate) to build. Building it on append would pause the event loop, and building all
on demand would delay the first query after a 2M-row backlog by most of a second. So each scan builds at most one.

Without a threshold, a tail of 20,000 rows gains nothing, and was slower in most pairs of runs: 38–52 µs against 32–44.
Scanning the filtered chunks first, to seed the threshold, did not help (48–62 µs) and was removed. A collection with
segments always supplies a threshold.

## Real embeddings

On 65,536 MiniLM embeddings of dimension 384, 96 components hold 69% of the variance, and the filter lost: 252–262 µs
against 211–226 for k = 64 at batch 32, and 153–159 against 115–128 for k = 1. Hence the minimum of 80%, which lies
between the two measured cases and was not tuned further. Such data keeps the speed of the screen alone.

## Not done

- `dot` has no filter, because a projection does not bound an inner product from one side without the lost norm.
- AVX2 needs three instructions for each `vpdpbusd` of half the width, and the filter's pass is 46% of its time. Adding two
  int16 products before widening needs query codes within ±32, which by estimate admits twice as many rows.

## Small batches with cold caches

On a cluster node, scans evict the centroids and the tail between two batches. Here 40 MB are written before each batch. The
old and the new version shared one core of a loaded Zen 5 machine, so that both saw the same interference, and returned
equal results. Times are µs per query, in one run each.

| Case | AVX-512, before → after | AVX2 |
|---|---|---|
| Top 60 of 65,536, batch 4 | 92 → 85 | 136 → 121 |
| Batch 16 | 58 → 56 | 80 → 76 |
| Tail of 60,000 rows with a threshold, batch 4 | 69 → 70 | 78 → 74 |
| Batch 16 | 25 → 25 | 44 → 40 |
| Assignment, warm | 10.6 → 10.5 | 31 → 26 |

The changes: the filter's codes are in huge pages, a small batch prefetches all of them, and AVX2 sums its products in 16 bits.
That needs no smaller query codes, contrary to the estimate above: a sum that wraps around only understates a distance, so it
remains a lower bound. We expected a third less time from it, and got a sixth. The pass is bound by one core's memory
bandwidth, about 10 GB/s there, so **batch size is the lever**: both scans together cost 155 µs at 4 queries and 81 µs at 16.

| Tried without gain | Result |
|---|---|
| A basis from 4,096 rows and 8 iterations, not 512 and 3 | 1,180 screened rows instead of 1,362, in equal time |
| 3 to 6 seed rows per result | More screened rows in total |
| Unrolling the AVX2 loop | The compiler reassociates the sums and spills them; equal time |
