# The canonical distance

## Problem

Every returned distance must have the same bits on every instruction set, and be finite for components from 1e-45 to
3e38. It is computed for every reranked row, so it must also be fast.

## Options

| Option | Verdict |
|---|---|
| Float32 norm expansion | Wrong: a query at 10,000 scores 0 against both 10,002 and 10,000.5. |
| Sequential float64 sum | Not built. Estimate: one dependent addition per component, at least 256 cycles at dimension 128. |
| Fused multiply-add | Not built. The scalar variant would need a software `fma` to give equal bits. |
| Three intrinsic variants | Not built. Three copies of the summation order could drift apart. |
| **16 lanes, one source** | Chosen. Clang vector types are compiled once per instruction set by `RunVectorized`. |

The test holds an independent scalar statement of the order and compares bits.

For cosine, the divisor is `sqrt(qq * xx)`, not `sqrt(qq) * sqrt(xx)`. In binary floating point `sqrt(s * s)` is exactly
`s`, so a vector is at distance 0 from itself, and float64 has the range for the product. The dot distance is `0.0 - sum`
because `-sum` can be -0.0.

## Measurements

Nanoseconds per call in cache, AVX-512, three runs on a shared and loaded Zen 5 machine at 2.9 GHz
(`exact_search_benchmark`):

| Dimension | `l2` | `cosine` | `dot` |
|---|---|---|---|
| 100 | 23–25 | 32–35 | 19–29 |
| 128 | 14–18 | 22–38 | 12–18 |
| 768 | 72–78 | 104–116 | 59–60 |

A dimension that is not a multiple of 16 pays about 10 ns for its last lanes. In a scan, fetching the row costs more than
the arithmetic, so rescoring prefetches four rows ahead.
