# A default search for a new view misses the item's only stored view

**Open.** The measured recall now corrects it sooner, but searches are below the target until then.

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
delays significance. A greater margin for a small `k` in all collections was not tried: the missed row can be in any list, so no margin below a full scan covers all such data.

**Test.** `MeasuredRecallTest.SamplesMoreOftenWhileTheEstimateIsBelowTheTarget` covers the sampling.
