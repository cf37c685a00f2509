# Routing returns an exact set in approximate order

**Problem.** On 1M × 768 with 1,024 lists, routing took about 18 of a batched query's 100 µs. The int8 screen was only 2.5
of them. Selection took 9, because centroids are sorted by locality and the threshold converges late. The rest was the
float64 distance of every selected centroid, which only served to order lists that are all scanned anyway.

Cells give the time of a whole query relative to the former code, as batched / single. Each is the median ratio of 9
alternating rounds on a Zen 5 machine at a load of 40; identical programs differed by up to 3%. All results were equal.

| Version | 1M × 768, 1,024 lists | MiniLM, 1,024 lists | 10M × 128, 8,192 lists |
|---|---|---|---|
| Rescore only the centroids whose bounds reach the boundary of the set | 1.00 / 0.99 | 0.98 / 1.02 | 0.99 / 0.98 |
| **Also keep all scores, and defer the best centroids first** | 0.95 / 0.97 | 0.94 / 0.96 | Has a filter |
| Also prefer that to the projection filter in a batch | | | 1.00; 1.07 with AVX2 |

- **Wrong guess: float64 is what routing pays for.** By itself the first change gained nothing. The cost was loading the
  centroids, and the scan loads the same ones for its lists' terms, so for a single query the misses only moved.
- **With AVX2 both changes gained nothing at first** (0.98 at 768 dimensions, 1.01 on MiniLM, 1.05 at 128). Reading the
  new loops' instructions revealed the [compiler's tuning](scan-loop.md#the-last-fifth), which slowed every AVX2 kernel.
- **The exact order was given up.** Neighboring centroids are often closer in distance than the screen's error, so an exact
  order would rescore most of them. The order now depends on the instruction set. It decides which lists seed or predict a
  threshold, and no threshold changes a result. A prefix of a ranking is no longer the ranking for a lower `nprobe`.
- **Scores are kept for at most 8,192 rows and 8 queries,** which bounds the scratch memory. Larger sets still stream.
- **Assignment** uses the same rule, so a row whose nearest centroid is unambiguous needs no float64 distance.

## Models with a filter

Time of routing alone relative to the former code, with the compiler's tuning changed too, over batches of 1 to 64. Both versions
of `exact_search_benchmark` shared one core, in a single run.

| 128 dimensions | AVX-512 | AVX2 |
|---|---|---|
| Selection from 2,048 lists | 0.88 to 0.90 | 1.06 to 1.13 |
| Selection from 65,536 lists | 0.99 to 1.06 | 1.00 to 1.09 |
| Assignment | 0.90 to 0.94 | 0.85 to 0.90 |

So a large model gains nothing, and **AVX2 selection regressed.** The likely cause: its wider bounds leave more than 128
candidates, which are all sorted, and beyond 128 `SortByKey` uses a comparison sort. Sorting only the certain ones was not tried.
