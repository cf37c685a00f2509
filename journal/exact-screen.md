# The int8 screen and its bound

## Problem

Routing and tail scans must equal float64 brute force, and be 4× as fast as Faiss's float32 BLAS path: 249 µs per query
over 65,536 centroids, and 3,524 µs per query and million tail rows. Faiss was measured earlier, not in these runs.

All figures are for one core, dimension 128 and catalog rows, on a shared Zen 5 machine with a load average of 5 to 30.
Repeats differ by up to 1.5×, so versions ran side by side, and counts decided where times could not.

## Roofline

A loop of `vpdpbusd` ran at 5.2–6.3 G/s. A query-row pair needs two, so 0.32–0.38 ns: 21–25 µs for 65,536 rows. A single
query is limited by reading 140 bytes per row: 49–63 GB/s from L3, so 145–187 µs for 65,536 rows.

## The bound

[exact-screen-proof.md](exact-screen-proof.md) has the proof. These choices were reasoned, not measured against their alternatives:

- **Triangle inequality, not Cauchy–Schwarz, for L2.** Its error scales with the distance between query and row, which
  is small for the rows that matter. It also needs one factor per row, not two.
- **One margin for all float32 rounding.** 2⁻¹⁰ of the norm widens a radius by about 10% and keeps the proof short.
- **No rescaling of extreme rows.** They get an infinite or minimal radius and are rescored.
- **The median as the center.** One row of 3e38 would move a mean away from all other rows of its chunk.
- **Query codes of ±64 on AVX2**, which avoids saturation without the extra instruction of the sign trick.
- **Only complete blocks of 16 rows have codes.** A reader never loads a cache line of codes that the writer is
  filling. Up to 15 rows are rescored unconditionally.

Setting each constant of the proof to zero, or raising the magnitude limit to 2¹⁰⁰, makes a test fail, except for
`kLimitMargin`: the slack of the radii hides it. `kCenterMargin` survived at first and got its own test.

## Selection was the bottleneck

The wrong guess was that the kernel would dominate. In the first version it took 24% of a 20,000-row scan. The rest went
to the rows that survive while the threshold converges: a query over 65,536 centroids defers about 1,450 rows, and
rescores only 92 of them for its top 64.

Microseconds per query; the first group ran at the same time, the second alternately:

| Version | Routing, batch 64 | Assignment, 65,536 lists | Tail of 20,000, batch 32 |
|---|---|---|---|
| Heap of upper bounds, updated for each survivor | 167 | 50 | 74 |
| Batched thresholds by vectorized bisection, best k rescored first, tile prefetch | 115 | 49 | 66 |
| The same, with a branch around the kernel's output | 94 | 33 | 48 |
| *Second group:* the previous row | 103–145 | | |
| Buffers reserved once; `TopK` with an inlined comparator | 78–84 | | |

The branch was a surprise. Advancing the output pointer by `mask != 0` avoids a misprediction, but makes the addresses of
later stores depend on the products; the likely cost is that the next loads wait for them.

What did not help:

| Attempt | Result |
|---|---|
| Branch-free quickselect for the threshold | 151 µs against 121, in separate runs. It stalls when the pivot is the maximum. |
| Visiting tiles with a golden-ratio stride, because centroids are sorted by locality | 96–100 µs against 80–92 |
| One center per 8,192, 4,096 or 1,024 centroids | Deferred rows 1,457 → 1,428, 1,421, 1,405; rescored 92 → 89, 88, 87. Radii are not the limit. |
| Huge pages for the float32 centroids; prefetching 12 rows; half as many threshold updates | Within the noise |

## Result

`exact_search_benchmark`, range of three interleaved runs at a load average of about 30, µs per query:

| Case | AVX-512 | AVX2 | Roofline | Faiss |
|---|---|---|---|---|
| Routing, 65,536 lists, top 64, batch 1 | 187–213 | 236–253 | 145–187 | 1,617 |
| The same, batch 8 | 84–115 | 160–181 | 21–25 | |
| The same, batch 64 | 72–95 | 151–157 | 21–25 | 249 |
| Routing, 2,048 lists, top 64, batch 64 | 16–19 | 19–21 | 0.7 | |
| Assignment, 2,048 lists | 1.8–1.9 | 4.0–4.3 | 0.7 | |
| Assignment, 65,536 lists | 29–34 | 99–189 | 21–25 | |
| Tail of 2M rows, top 50, batch 256 | 895–1,000 | 3,169–3,351 | 640–760 | 7,048 |
| Tail of 20,000 rows, batch 1 | 84–88 | 84–131 | 38–46 | |
| The same, batch 4 | 31–39 | 55–66 | 9–11 | |
| The same, batch 32 | 31–35 | 53–82 | 6–8 | |

An upsert takes 0.53–0.60 µs, including its later drop. The tail is 7× as fast as Faiss. **Batched routing reaches
2.6–3.5×, and misses the 4× target.** `projection-filter.md` continues from here.

Untried: seeding the threshold from the centroids around the nearest of a few representatives (estimate: 6–12 µs less),
and loading a tail row's ID and liveness only when it is rescored (these loads are 19% of a 20,000-row scan).
