# Routing by codes

**Problem.** Exact routing reads one byte per component of every centroid: 50 MB for 65,536 lists of 768 dimensions. The goal for one query is 0.3 ms. No proven bound from
a projection discards enough of such centroids, so only an approximate rule can reach it.

## What chooses the shortlist

A NumPy study with 16,384 lists on `embedding`. Cells are the share of a query's nearest list and of its 64 nearest that the shortlist has.

| Score | Bytes per list | 256 lists | 1,024 lists |
|---|---|---|---|
| The distance of the list's parent, with 64 lists per parent | 12 | 0.884, 0.646 | 0.998, 0.883 |
| 32 lists per parent | 24 | 0.968, 0.762 | 1, 0.946 |
| 32 principal axes, unquantized | 32 as int8 | 0.857, 0.718 | 0.952, 0.872 |
| 64 axes | 64 | 0.978, 0.905 | 0.995, 0.979 |
| Hamming distance of 256 signs along rotated principal axes | 40 | 1, 0.946 | 1, 0.999 |
| 128 such signs against the unquantized query | 24 | 1, 0.956 | 1, 0.999 |
| **256 signs against the query** | 40 | 1, 0.993 | 1, 1 |

**Wrong guess: parents,** which the design proposed. They need over four times the shortlist, and a place in the model file. Signs derive from the centroids in a second.
With AVX2 a table look-up costs the same as a population count, so the query keeps its magnitudes.

## Tiers

Callers need a shorter ranking to be a prefix of a longer one, and a stored vector to find its list first. One shortlist for all counts would make assignment slow and cap
the recall. So shortlists grow with the rank, in the tiers of `quantized_index.h`, and what one misses appears in the next. Distances are then not quite monotonic, so
the probe rule gets their running maximum.

## No float32 centroids

The first version ranked each tier by the canonical distance. Every list near a tier's boundary then cost 3 KB, a quarter of the profile. Tiers that ended at 64, 128 and 256 took 354 and 424 µs for 256 of
16,384 and 8,192 lists, and one that ends at 256 took 271 and 241. The probe rule then read the centroid of every ranked list again. In a profile of four nodes with 400,000 rows, that alone was 207 of the query threads' 1,300 µs per query.

So the int8 score itself now defines the order, and gives the probe rule its distances. Query codes stay within ±64, which makes the scores equal on every instruction set. Rule 3 is that order over
all lists, from 512 lists. Rule 2 adds the shortlists, from 4,096.

Codes cannot tell apart the lists of a tight cluster far from the center. A training therefore checks the neighbors of 1,024 centroids against an exact search, and falls back to the next more exact rule. The check depends
only on the centroids, so a restore chooses the same rule. **A check by the proven bounds was too strict:** it refused the model of real image patches below.

## Result

CPU µs on one virtual core of a Sapphire Rapids machine at a load of about 90, as the new rule / rule 1. Cells are medians of three alternating runs. Queries are single and include the distances for the probe rule. Rows come in batches.

| Lists | Rule | Set | Assignment | 64 lists | 256 lists | Nearest 1, 64, 256 found within as many ranks |
|---|---|---|---|---|---|---|
| 1,732, `embedding` | 3 | AVX2 | 28 / 29 | 64 / 115 | 95 / 250 | 0.989, 0.997, 0.997 |
| | | AVX-512 | 11 / 10 | 41 / 82 | 68 / 194 | |
| 8,192, real image patches | 2 | AVX2 | 47 / 142 | 125 / 545 | 142 / 763 | 0.986, 0.990, 0.987 |
| | | AVX-512 | 39 / 47 | 91 / 459 | 114 / 654 | |
| 16,384, `embedding` | 2 | AVX2 | 61 / 109 | 135 / 955 | 156 / 1,217 | 0.995, 0.996, 0.980 |
| | | AVX-512 | 52 / 53 | 118 / 743 | 136 / 1,022 | |
| 65,536 untrained rows of `embedding` | 2 | AVX2 | 170 / 874 | 320 / 3,716 | 342 / 3,610 | 0.996, 0.987, 0.911 |
| | | AVX-512 | 136 / 267 | 272 / 2,373 | 283 / 2,706 | |

The last model serves only for the time. On a trained one of that size, rule 1 assigned a row in 392 and 186 µs, and the first version found 1, 0.9985 and 0.955.

**The goal of 0.3 ms is met with AVX-512, and missed by a tenth with AVX2.** At 65,536 lists the scan of the signs is most of an assignment, and is bound by its 7 instructions per list. Prefetching the signs
gained about 10% in assignment, and nothing for single queries. Sharing the unpacked signs among a pass's four queries is untried. The effect of the new order on probed rows at equal recall was not measured.

Supplied centroids, models under 512 lists or 256 dimensions, and those under `dot` keep rule 1.
