# Default searches miss the recall target at a small `k`, and long rows under `dot`

**Found by** independent model-run tests of search and of plain use on Fashion-MNIST.

**Symptom.** Against a target of 0.95, recall@1 is 0.76 with eight views of each item. Under `dot` it is 0.85 with 20 rows of norm 5 among unit
vectors, and 0.82 with 20 images scaled by 1.2.

**Cause.** The probe margin is calibrated only for `k` = 50, where the permitted 5% of misses can be the best hits. List summaries hold only a mean
radius, so the probe rule cannot see a long row.

**State.** Open. A fix that calibrates margins for small `k` was tried on a build that stored them in a temporary field. The three scripts passed, and
on another dataset of item views recall@1 and @10 were 0.995 and 0.968, against 0.883 and 0.932 without it. The real manifest field and the
recalibration of existing collections were never run, and the fix was not merged in time.

**Tests.** `tests/known_bugs/search/default_probes_miss_nearest_row_at_small_k.py`, `tests/known_bugs/search/dot_default_search_misses_long_rows.py`,
`tests/known_bugs/usage/dot_default_search_misses_promoted_images.py`, expected to fail.
