# Proof of the exact screen's bounds

[The manual](../docs/exact-search.md) describes the mechanism, and [exact-screen.md](exact-screen.md) the choices. The names are those of `src/kernels/screen_codes.h`.
The tail now has [one projection](tail-projection.md) instead of a filter per chunk. Its bound is steps 1 and 2 of the filter's proof, followed by the screen's bound on the projections.

## Canonical distance

Components are converted to float64. Term `i` is added to lane `i mod 16`, and the lanes are then folded in halves.
There is no fused multiply-add, so the bits are equal on every instruction set.

| Metric | Distance |
|---|---|
| `l2` | Σ (qᵢ − xᵢ)² |
| `cosine` | 1 − q·x / √((q·q)(x·x)), clamped to [0, 2]; exactly 0 for q = x |
| `dot` | 0 − q·x |

A nonzero term lies between 2⁻²⁹⁸ and 2²⁵⁸, so nothing overflows or underflows. For dimension d ≤ 2¹⁵, a term passes
through at most 2¹¹ + 7 roundings, so a sum errs by at most γ = 1.01 · 2⁻⁴² times the sum of its terms' magnitudes.

## The screen

Each set of rows has a center c. The *residual* of a row x is b = x − c, and that of a query q is a = q − c. Under
`cosine`, x and q are normalized first. Under `dot`, a = q. A residual is approximated as b̂ = s·v, with a float32 scale
s and integer codes |vᵢ| ≤ 127. On AVX2, query codes stay within ±64, so that no int16 sum saturates.

Each vector has a *radius* r = e + 2⁻¹⁰ (‖b̂‖ + e) + r₀. Here e is the computed ‖b − b̂‖, and r₀ is 2⁻²⁰ under `cosine`
and 2⁻⁴² otherwise. Bounds refer to the *separation* σ, which increases with the canonical distance D.

| Metric | σ | Float32 score | Bounds on σ |
|---|---|---|---|
| `l2`, `cosine` | √D, √(2D) | (‖b̂‖² − r_b²) − 2 â·b̂ | √max(0, score + r_b² + ‖â‖²) ± (r_a + r_b) |
| `dot` | D | −â·b̂ | score − q·c ± S·R |

With ρ = 2⁻⁷, S = max(‖â‖ + r_a, r_a / ρ) and R = r_b + ρ (‖b̂‖ + r_b) + 2⁻³⁹ ‖c‖.

## Proof of the bounds

Let u = 2⁻²⁴, and m = ‖b̂‖ + e for each vector.

**Range.** A residual with a component above 2⁵⁰, or one that overflowed, has zero codes and an infinite radius, so its
bounds are infinite. One with all components below 2⁻⁵⁰ has zero codes and e = 0; its norm is below 0.71 · 2⁻⁴², which
r₀ covers. Otherwise scales lie in [2⁻⁵⁷, 2⁴⁴] and norms below 2⁵⁹, so the products in a score are zero or normal
float32 numbers. The integer sum is exact: 255 · 127 · 2¹⁵ < 2³¹.

**Quantization.** The residual and each s·vᵢ are rounded once, which moves the vector by at most 3u·m. The float32 sum
of squares makes e wrong by at most 2⁻¹³ e, and underflow by at most 2⁻⁶⁷. Normalization moves a unit vector by at most
2⁻⁴¹. So the true error is ε ≤ e + 2⁻¹² m + 0.71 r₀, and

> r ≥ ε + 2⁻¹¹ m + slack, with slack = 2⁻¹² m + 0.29 r₀.

The slack covers the rounding of r to float32, and all float64 rounding in the bounds, which is at most
2⁻²⁵ (m_a + m_b + r_a + r_b) after the square root.

**`l2` and `cosine`.**

1. By the triangle inequality, ‖a − b‖ and ‖â − b̂‖ differ by at most ε_a + ε_b.
2. The score has one rounding in its bias, three in its product and one in their sum. So the radicand differs from
   ‖â − b̂‖² by δ ≤ 1.01 u (2 n² + 8 n ‖â‖) ≤ 2.7 u (n + ‖â‖)², where n = max(‖b̂‖, r_b) ≤ 1.001 m_b + r₀.
3. Square roots of numbers that differ by δ differ by at most √δ ≤ 2⁻¹¹ (m_a + m_b + r₀).
4. Under `l2`, σ differs from ‖a − b‖ by at most γ (‖a‖ + ‖b‖). Under `cosine`, D errs by at most 2.01 γ, so σ errs by
   at most √(4.02 γ) < 1.01 · 2⁻²⁰. Two radii have 1.99 · 2⁻²⁰ left for that, because under `cosine` the quantization
   uses less than 2⁻⁴⁰ of r₀.

The sum of these four errors is at most r_a + r_b.

**`dot`.** The true distance is −q·c − a·b.

1. By Cauchy–Schwarz, |a·b − â·b̂| ≤ ‖â‖ ε_b + ε_a ‖b‖.
2. The score's three roundings add at most 4u ‖â‖ ‖b̂‖.
3. The canonical q·x and q·c, and the float64 sums, err by at most 3γ ‖q‖ (‖c‖ + ‖b‖).

With ‖q‖ ≤ ‖â‖ + r_a, ‖b‖ ≤ ‖b̂‖ + r_b and the margin 2⁻¹¹ m_b in r_b, the sum is at most
(‖â‖ + r_a)(r_b + 2⁻³⁹ ‖c‖) + r_a (‖b̂‖ + r_b) ≤ S·R.

**Discarding.** For a threshold T, "lower bound > T" is equivalent to `score > slope · radius + limit`:

| Metric | `slope` | `limit` |
|---|---|---|
| `l2`, `cosine` | 2 (T + r_a) | (T + r_a)² − ‖â‖² |
| `dot` | S | T + q·c |

Both are raised by 2⁻²⁰ of their magnitude, which exceeds the four float32 roundings of the right side; underflow of
`limit` is below 2⁻¹⁴⁹, far inside the slack. `limit` is at least −2¹²⁶, so overflow can only give +∞ or NaN, and both
keep the row. T is the separation of a result's `k`-th candidate, or an upper bound of `k` distinct live rows. A row is
discarded only if its separation is strictly greater, so ties are always rescored and decided by ID.

## The projection filter

Under `l2` and `cosine`, a set of at least 2,048 rows and 64 dimensions also stores p principal components of each
residual, in int8 with one scale s. The count p is a quarter of the dimension, rounded down to 32, 64, 96 or 128, and at
least 32. Routing models have a filter, and a full tail chunk gets one from the first scan that reaches it. It costs about
1.25 d + 16 bytes per row, and is omitted if the components hold under 80% of the variance.

1. One pass gives each row a *level*: its squared code distance from the query, divided by 128 and clamped to 255.
2. Without a threshold yet, the screen bounds the 2`k` rows of the lowest levels, and the `k`-th upper bound is T.
3. Only rows whose level T admits are screened. If they exceed a tenth of the set (a third for a single query), the query
   joins the screen's pass over all rows instead.

**Proof.** Let B be the float32 basis and λ ≥ ‖B‖₂, by Gershgorin's theorem on BᵀB. Nothing else is assumed of B.

1. A row with separation at most T has ‖B(a − b)‖ ≤ λ ((1 + 2⁻²⁰) T + m), with m = 2⁻¹⁹ under `cosine` and 0 under `l2`.
   The margins cover step 4 of the screen's proof and normalization.
2. Computing the residual and its projection in float32 errs by at most 2⁻²³ (d + 2) √p λ ‖b‖ + 2⁻¹⁰⁰. A residual longer
   than 2⁵⁰ has an infinite error.
3. Clamping both projections to ±127 s does not increase their distance.
4. Rounding to codes adds a measured error, plus 2⁻⁸ s for the rounding of that measurement.

So the code distance is at most (bound 1 + the query's errors + the largest errors of any row) / s. Levels are computed in
integers and only rounded down or, on AVX2, reduced modulo a power of two, and a limit of 255 discards nothing.

## Limits

- Results are always exact, but the screen discards little if rows are nearly equidistant, lie in clusters that are
  over 100 times farther apart than wide, or have residuals outside 10⁻¹² to 10¹⁵. Each such row costs one canonical
  distance.
- The filter discards little for queries far from the rows' subspace, or if one row is over 10⁴ times longer than the
  rest. It then adds about a quarter to the screen's time.
- Scratch memory is proportional to queries × `k`, plus about 20 bytes per centroid or per row of one tail chunk, or
  at most 320 KiB without a filter.
