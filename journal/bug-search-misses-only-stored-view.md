# A default search for a new view misses the item's only stored view

**Fixed** by the audits of [effort-levels.md](effort-levels.md), which restore the recall within a minute. The attempts below preceded them.

**Found by** an independent model-run test of [the margins per `k`](bug-small-k-misses-first-hits.md).

**How it showed.** 40,000 items have one stored view each, and each query is a second view. Recall@1 was 0.78, against 0.76 in `0695b4c`. The miss factor
stayed 1 through 200 s of such searches, which gave 78 samples.

**Cause.** Calibration uses stored rows as queries, and none of them has another view. A scan observes nothing unusual, since the missed hit is one row in
an unscanned list. So only checks of real queries show the miss. At `k` = 1 a sample is 0 or 1: three standard errors take about 60 samples of equal
weight at a recall of 0.78, and over 300 at 0.90. A node took at most one per second.

**Attempt.** While the estimate is below the target and has fewer than 1,000 samples, a node takes up to ten samples per second, within 5% of a core
instead of 0.2%. The test of significance is unchanged. With continuous searches through one node, from a recall@1 of 0.75:

| Sampling | First raise, by | Recall@1 after 100 s | Scanned rows, from 16–17% |
|---|---|---|---|
| Before | 43 s | 0.927 | 41% |
| After, run 1 | 36 s | 0.956 | 49% |
| After, run 2 | 21 s | 0.939 | 49% |

**Why it is no fix.** The first searches still have the low recall, and rare searches give few samples. It also takes two or more raises, since this miss
falls only with about the root of the factor, while a raise assumes inverse proportion. The early samples stand for ten times the queries of later ones, which
delays significance.

**Second attempt: a high margin from the start.** A patched build applied a least margin to every search. Recall@1 and the scanned share of 1,000 queries, in one run each;
the first three rows have 40,000 items in 200 lists:

| Rows and queries | Calibrated | Margin 4.5 | Margin 6 | Margin 8 |
|---|---|---|---|---|
| Second views, 64 dimensions, 8 vary by view (the script) | 0.752 (16%) | 0.957 (51%) | 0.972 (62%) | 0.988 (76%) |
| Second views, 512 dimensions, 4 vary by view | 0.479 (36%) | 0.847 (70%) | 0.910 (79%) | 0.969 (87%) |
| Control: unseen items, the script's rows | 0.965 (15%) | 1.000 (51%) | 1.000 (62%) | 1.000 (75%) |
| Control: Gaussian, 100,000 × 16 | 0.983 (13%) | 1.000 (45%) | 1.000 (56%) | 1.000 (75%) |
| Control: clustered, 100,000 × 32 | 1.000 (2%) | 1.000 (7%) | 1.000 (10%) | 1.000 (16%) |

It was rejected. The margin 4.5 passes the script but not the second dataset, and 8 scans three quarters of the rows for ordinary queries. Second views and unseen items
scan equal shares, so the rule does not distinguish them. Lowering the margin after good samples would bring the miss back when the queries change.

**Third attempt: a second index,** only as a NumPy model with a constant `nprobe`. It clusters the PCA-whitened rows into another 200 lists, where the few
axes that vary by view no longer decide the assignment. The scanned share counts both indexes:

| Rows and queries | 36 lists | Plus 2 lists of the second index | Plus 8 |
|---|---|---|---|
| Second views, 64 dimensions | 0.795 (19%) | 0.967 (20%) | 0.988 (23%) |
| Second views, 512 dimensions | 0.285 (22%) | 0.997 (24%) | 1.000 (29%) |
| Control: unseen items, 64 dimensions | 0.980 (19%) | 0.980 (20%) | 0.984 (23%) |

**Not tried.** That second index in the engine, although the model suggests that it fixes such data at a small cost in scanned rows. It needs a second model, a second list order in
each segment, routing across the list-range shards, and a rebuild of existing segments. It was not modelled for views that differ along minor axes, or on real embeddings.

**Test.** `test_audits_restore_the_recall_of_new_views_of_items_within_a_minute`.
