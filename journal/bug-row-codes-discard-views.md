# The new row codes discarded other views of the query's item

**Found by** an independent review of the deleted tests. Segment format 3 had removed the tests of
[an earlier bug](bug-codes-discard-neighbors.md) together with the former codes. They failed once they ran on a trained codec.

**How it showed.** Each item had 20 views, which differed in 90 components. With an explicit `nprobe` of all lists, recall@10 was 0.96
on 60,000 × 384 rows and 0.68 on 120,000 × 768, against a promised 0.99. Default searches met their target, at 768 dimensions only
by scanning all lists. An untrained codec lost nothing.

**Cause.** A trained row code spends its bits on the strongest axes and omits the others. The width of its bound is measured against
unrelated rows, so the omitted part counts as noise. Another view of the item shares exactly that part. Its estimate is then too high by
twice the omitted energy, which was up to four widths. The refinement code has the same bias, but less of it.

**Fix.** A search with an explicit `nprobe`, and the reference of calibration and audits, use the row margin 4 and the refinement margin 3.
The levels above 22 rise to the same values. Levels up to 22 are unchanged, since they are measured against that reference.

Recall in all lists of one segment, 12,000 × 768, 150 queries, and CPU time of a scan of 16 of 60 lists of 60,000 `embedding` rows
(two runs on a loaded machine; an exact scan took 11,000 µs):

| Row, refinement | 90 varying components, `k` = 3 | The same, `k` = 28 | 150 components, `k` = 3 | µs |
|---|---|---|---|---|
| 1, 1 | 0.740 | 0.781 | | 181, 219 |
| 1.5, 1.5 | 0.800 | 0.881 | | 225, 238 |
| 2, 2 (the former reference) | 0.913 | 0.958 | | 256, 285 |
| 3, 1.5 | 0.982 | 0.995 | 0.958 | 363, 418 |
| 4, 2 | 0.996 | 0.999 | 0.991 | 527, 533 |

On 100,000 rows at `k` = 12, the margins 4 and 2.5 gave 0.989, and 4 and 3 gave 0.999. Wider list margins gained nothing.
Subtracting the omitted energy in the encoder would remove the bias itself. It was not built, since
every search on every dataset would then refine more rows.

**Cost.** The scan of an explicit `nprobe` takes about 2.5 times as long, and that of a reference twice.

**Tests.** `LowerBoundTest`, with the data and limits of the deleted tests. At the default margins, two of its three tests fail (0.875 and 0.965).
