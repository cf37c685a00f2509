# Routing through a shortlist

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
the recall. So shortlists grow with the rank, in the tiers of `shortlist_index.h`, and what one misses appears in the next. Distances are then not quite monotonic, so
the probe rule gets their running maximum.

Each tier's boundary is exact, which reads about 3 KB for each list near it. Tiers that ended at 64, 128 and 256 took 354 and 424 µs for 256 lists on the two smaller models below, and one
that ends at 256 takes 271 and 241.

Signs cannot tell apart the lists of a tight cluster far from the center. A training therefore checks the shortlists of 1,024 centroids, and otherwise keeps rule 1. The check depends
only on the centroids, so a restore chooses the same rule.

## Result

CPU µs on one virtual core of a Sapphire Rapids machine at a load of 50 to 200, as rule 2 / rule 1. Single runs; four runs at 65,536 lists differed by up to 20%. Queries are single, and rows come in batches.

| Lists | Set | Assignment | 64 lists | 256 lists | Nearest 1, 64, 256 found at those ranks |
|---|---|---|---|---|---|
| 8,192, real image patches | AVX2 | 48 / 141 | 148 / 481 | 241 / 554 | 0.997, 0.9999, 0.990 |
| | AVX-512 | 39 / 44 | 132 / 347 | 209 / 446 | |
| 16,384, `embedding` | AVX2 | 64 / 112 | 170 / 926 | 271 / 1,148 | 1, 0.9999, 0.980 |
| | AVX-512 | 51 / 52 | 154 / 708 | 267 / 975 | |
| 65,536, `embedding`, from 16 rows per list | AVX2 | 162 / 392 | 387 / 5,103 | 473 / 6,969 | 1, 0.9985, 0.955 |
| | AVX-512 | 132 / 186 | 344 / 3,269 | 381 / 3,727 | |

**The goal is missed on this machine.** At 65,536 lists the scan of the signs has 36% of a query and 62% of an assignment, and is bound by its 7 instructions per list. The screen
of the shortlist has 20% of a query, and float32 centroids 14%. Prefetching the signs gained about 10% in assignment, and nothing for single queries. Sharing the unpacked signs among a pass's four queries is untried.

Models under 4,096 lists or 256 dimensions, and those under `dot`, keep rule 1.
