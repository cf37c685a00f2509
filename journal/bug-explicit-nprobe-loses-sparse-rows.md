# An explicit `nprobe` lost neighbors among sparse rows

**Found by** a model-run test of the index.

**Symptom.** On TF-IDF rows, an `nprobe` of all lists had a recall@50 of 0.81, against a promised 0.99. Default searches were not affected, since their calibration selects wide margins or exact scans.

**Cause.** Above `k` = 25, such a search had the default margin of lists. That assumes a limited cosine between the residuals of the query and of its neighbors, which rows that share a rare word exceed. The refinement's margin of 3 lost a further 2%.

**Fix.** An explicit `nprobe`, and the reference of audits, have the list margin 2 and the refinement margin 4 at every `k`. Recall@50 in all lists, 100 queries, rows of Zipf-distributed words:

| List, refinement | 100,000 × 1,024, 12 words | 60,000 × 1,024, 4 words | 60,000 × 1,024, 40 words | 100,000 × 256, 6 words |
|---|---|---|---|---|
| 1, 3 | 0.968 | 0.743 | 1.000 | 0.936 |
| 2, 3 | 0.978 | 0.992 | 1.000 | 1.000 |
| **2, 4** | 0.995 | 0.996 | 1.000 | |
| 2, 8 | 1.000 | 0.997 | 1.000 | |

A wider margin of rows gained nothing, and a refinement margin of 8 took 2 to 7 times the CPU time of 4.

**Cost.** On 150,000 × 768 `embedding` rows with 20 of 100 lists, three alternating runs took 1.15, 1.27 and 1.10 ms of CPU time per query, against 1.27, 1.02 and 1.05. On the sparse rows, it took up to 2.4 times as long.

**Test.** `LowerBoundTest.LosesUnderOnePercentOfSparseRows`.
