# One core against Faiss

**Problem.** The target is twice the best Faiss configuration at equal recall. "Best" is easy to understate, so the
sweep covers codecs, list counts, refinement factors, kernels and coarse quantizers. The final figures are in
[earlier-benchmarks.md](earlier-benchmarks.md), and they meet the target only in part. The first two sections
describe the 1-bit codec that [projected codes](projected-codes.md) replaced.

## The sweep

Queries per CPU second at recall 0.95 on the tuning queries, as batch of 1,000 / single, with AVX-512. These were tuned
in parallel at a load of 40 to over 200 on 32 cores, and are not interleaved: differences under 40% are unresolved.

| 10M × 128 | 2,048 lists | 8,192 | 32,768 |
|---|---|---|---|
| sivf, before the faster query preparation | 6,338 / 4,892 | 4,633 / 4,074 | 4,862 / 3,851 |
| `PCAR64,PQ64x4fs` | 2,982 / 1,735 | 3,227 / 2,329 | 4,379 / 1,601 |
| `PQ64x4fs` | 2,583 / 1,224 | 3,292 / 2,011 | 3,268 / 1,457 |
| `PQ64x4fsr`, of residuals | 2,164 / 1,345 | 2,965 / 1,318 | 919 / 1,073 |
| `PQ32x4fs` | | 2,735 / 1,674 | |
| RaBitQ fast scan, 1 bit; 2 bits | | 873 / 789; 1,036 / 689 | |
| `SQ8`, not refined | 386 / 357 | 765 / 700 | 1,087 / 821 |

| 1M × 768 | 512 lists | 2,048 | 8,192 |
|---|---|---|---|
| sivf, before the faster query preparation | 2,009 / 1,601 | 2,631 / 2,122 | 1,872 / 1,595 |
| `PCAR128,PQ128x4fs` | 5,158 / 2,263 | 5,993 / 2,711 | 4,744 / 2,121 |
| `PQ192x4fs` | 3,225 / 1,775 | 4,502 / 1,946 | 4,162 / 1,558 |
| `PQ384x4fs` | | 3,194 / 1,380 | |
| `PQ384x4fsr`, of residuals | | 921 / 652 | |
| RaBitQ fast scan, 1 bit; 2 bits | | 1,055 / 667; 961 / 531 | |
| `SQ8`, not refined | 173 / 199 | 422 / 326 | 590 / 503 |
| `HNSW24`, which has no lists | | 1,649 / 1,527 | |

The sweep was stopped before its timed rounds. Its best settings were then timed by the same code in a second process.
HNSW's build time at 768 was lost with it, and at 10M × 128 the build had not finished after 50 CPU minutes.

## Findings

- **Wrong guess: plain PQ is the peer to beat.** `catalog` has a low intrinsic dimension, so PCA in front of PQ is
  Faiss's best at both sizes. At 768 it scans 64 bytes per row against our 100, and builds one table per query.
- **RaBitQ against 4-bit PQ.** Within Faiss, PQ is 3 to 4 times faster at both dimensions. Our RaBitQ is ahead of its PQ
  at 128, and level with `PQ192x4fs` in a batch at 768. No PQ was built here, nor was Faiss run without refinement.
- **What limits 768 dimensions.** In a batch, the sign kernel takes 26%, reranking 24%, preparing a query for each list
  20% and refinement 7%. Twice Faiss would be 90 µs, about what reranking alone takes. Matching it would take a learned
  projection in the routing model, so that the first stage reads 128 dimensions instead of 768.
- **More lists help Faiss, but not us.** Sub-lists already give the finer partition, without a query preparation each.
- **A run on a quiet machine failed** when the engine's process aborted. The likely cause is a CPU without AVX-512,
  which the program now reports by name. It now takes the instruction sets from the CPU.

## The second sweep

The tuner timed all eight refinement factors and bisected every probe count from the top. It now climbs from the current
factor until the rate falls by 15%, and searches probe counts from the bottom. Both sweeps then took 17 minutes together on
an otherwise idle 32-core Zen 3 machine. Tuning rates with AVX2, batch / single, measured in parallel and so up to 50% low:

| 10M × 128 | 2,048 lists | 8,192 | 32,768 |
|---|---|---|---|
| sivf | 3,525 / 3,192 | 4,236 / 3,325 | 3,570 / 3,582 |
| `PCAR64,PQ64x4fs` | 2,716 / 1,680 | 3,789 / 2,053 | 3,614 / 2,616 |
| `PCAR32,PQ32x4fs` | 2,669 / 1,925 | 3,697 / 1,851 | 3,617 / 2,091 |
| `PQ64x4fs` | 1,545 / 1,162 | 2,640 / 1,611 | 2,008 / 1,553 |

| 1M × 768 | 512 lists | 2,048 | 8,192 |
|---|---|---|---|
| sivf | 4,084 / 3,973 | 3,741 / 3,143 | |
| `PCAR64,PQ64x4fs` | 4,129 / 2,987 | 4,842 / 2,945 | 4,345 / 2,933 |
| `PCAR128,PQ128x4fs` | 2,552 / 1,892 | 2,976 / 1,738 | 3,461 / 2,299 |
| `PQ192x4fs` | | 2,711 / 1,010 | |

- **Wrong guess, again: the first sweep had found Faiss's best.** What helped us helps it: at 768 dimensions 64 components
  beat 128, and on Zen 5, 32 beat 64. Against 128 components an early version of the new codec was 1.39 times as fast in a
  batch; against 32, the final and faster one is only 1.28 times. Fewer than 32 were not tried.
- **The ratio depends on the machine.** With AVX2 at 128 dimensions it was 2.47 and 4.15 on the loaded Zen 5, and 1.59 and
  2.14 on the idle Zen 3. Load, processor and noisy tuning were not separated. An idle run with AVX-512 is still missing.
- **More lists now help us too,** since a list no longer costs a query preparation: 8,192 beat 2,048.

## The third sweep

It added 24 and 48 components and more list counts, and tuned each instruction set by itself, with BLAS kernels to match.

- **Faiss's best moved a third time.** At 128 dimensions 48 components beat 32 and 64, and at 768, 4,096 lists beat 2,048 with
  AVX-512. 24 components were slower. So [10 to 20% less time](scan-loop.md#the-last-fifth) per query left the batched
  ratio at 128 dimensions at 2.4.
- **The tuner followed the noise.** It compared timings that were taken many seconds apart, and once chose a refinement factor
  of 4 where 2.5 sufficed. It now alternates each trial with the incumbent.

Ratios of the 7 rounds that followed the tuning, at a load of 60 to 100. The documented ones are from 15 later rounds of the
same finalists.

| Rows | AVX-512, batch | Single | AVX2, batch | Single |
|---|---|---|---|---|
| 10M × 128 | 2.44 | 4.47 | 2.46 | 3.65 |
| 1M × 768 | 1.50 | 2.43 | 1.56 | 2.48 |
| Fashion-MNIST | 1.54 | 1.57 | 1.59 | 1.95 |
| MiniLM | 1.46 | 2.71 | 1.80 | 2.45 |

**No compact codec reaches 0.95 without refinement.** These are Faiss's codecs on 100,000 `catalog` rows with all lists probed.
Cells give the share of the true 50 among the first 50 / 200 estimates, for 200 queries.

| Dimension | RaBitQ, 1 bit | RaBitQ, 2 bits | 4-bit PQ, 2 bits per dimension | The same of residuals |
|---|---|---|---|---|
| 128 | 0.66 / 0.963 | 0.82 / 1.000 | 0.79 / 0.999 | 0.79 / 0.998 |
| 768 | 0.85 / 1.000 | 0.93 / 1.000 | 0.91 / 1.000 | 0.88 / 1.000 |

## The finalists on an idle machine

Commit `0de0389`, on an otherwise idle 32-core Zen 3. Both commands together took 14 minutes, with the build.

```sh
options=(--instruction-sets avx2 --rounds 15 --codecs 'sivf|PCAR(32|48|64),PQ\1x4fs')
scripts/compare-faiss "${options[@]}" --lists 8192 32768 --sivf-lists 8192
scripts/compare-faiss "${options[@]}" --rows 1000000 --dimension 768 --lists 4096 2048 8192 --sivf-lists 512 1024
```

| Ratio with AVX2, batch / single | Idle Zen 3, second sweep | Idle Zen 3, this run | Loaded Zen 5, third sweep |
|---|---|---|---|
| 10M × 128 | 1.59 / 2.14 | 1.61 / 2.18 | 2.51 / 4.23 |
| 1M × 768 | 1.07 / 1.31 | 1.03 / 1.23 | 1.49 / 2.53 |

- **The 10 to 20% gained on Zen 5 did not raise the ratios here.** Our single queries rose by 6% at 128 dimensions and 19% at 768.
  Faiss's rose by 4% and 26%, the latter with 32 components and 4,096 lists. Batches at 768 dimensions are level within their ranges.
- **The two machines rank differently for the two engines.** Faiss's single queries are 43 to 50% faster on the idle Zen 3 than
  on the loaded Zen 5, while ours are about 26% slower. So load probably inflates the Zen 5 ratios. An idle Zen 5 run is still missing.
- At their best list counts, the tuning rates of 32, 48 and 64 components were within 10% of each other.
