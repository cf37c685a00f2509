# Emptied and filtered-out lists misled the probe rule

**Found by** [probe-rule.md](probe-rule.md#what-remains), as a recall of 0.91 to 0.95. Independent model-run tests showed far lower
ones (`k13_recall_below_target.py`, `recalibration_lowers_recall_of_deleted_categories.py`).

**How it showed.** Queries of a category that was deleted or filtered out got a recall of 0.69 to 0.90, with or without a recalibration.

**Cause.** The network expects most hits in the nearest lists. If their rows are absent, it still counts those hits as found, and
the keys of the real hits differ too little to tell. After a recalibration, an emptied list had the radius 0, on which the network was never fitted.

**Fix.** Workers return each candidate's list. Before a search finishes, the rule checks where its best `k` rows lie, at least 32
of them, and doubles the lists while the least promising ones hold too many (`src/probing/estimate_check.h`). Lists are ordered by
the estimate and also by distance. Empty lists take the radius of their surroundings. The decision depends on the snapshot and the
request alone, and needs no recalibration.

Recall and scanned share at `k` = 1, 10 and 50, for 600 queries, on collections that `0695b4c` calibrated. The constants were chosen on these datasets.

| Data | `0695b4c` | With the check |
|---|---|---|
| 1 of 10 categories deleted, 100,000 × 16 | 0.855 (7%), 0.793 (9%), 0.762 (11%) | 0.965 (37%), 0.970 (40%), 0.981 (46%) |
| The same, compacted | 0.860 (4%), 0.751 (4%), 0.715 (5%) | 0.992 (31%), 0.993 (31%), 0.992 (33%) |
| The same, filtered out | 0.895 (4%), 0.873 (6%), 0.899 (11%) | 0.983 (35%), 0.986 (38%), 0.996 (45%) |
| 1 of 40 deleted, 400,000 × 24 | 0.850 (3%), 0.692 (3%), 0.715 (5%) | 0.980 (24%), 0.988 (25%), 0.985 (26%) |
| 1 of 10 overlapping categories deleted, × 128 | 0.733 (32%), 0.813 (38%), 0.831 (45%) | 0.997 (97%), 0.998 (97%), 0.998 (97%) |
| Fashion-MNIST without clothing | 1.000 (6%), 0.962 (6%), 0.936 (9%) | 1.000 (26%), 0.999 (26%), 0.999 (27%) |
| Fashion-MNIST without footwear | 0.982 (19%), 0.929 (18%), 0.845 (17%) | 0.997 (34%), 0.982 (32%), 0.971 (33%) |
| Nothing absent, 100,000 × 16 | 0.985 (6.6%), 0.973 (7.9%), 0.966 (9.5%) | 0.980 (6.6%), 0.974 (7.9%), 0.968 (9.5%) |

After the least margin of small collections [fell](bug-dense-category-takes-permitted-miss.md), the first row's recall@10 was 0.957. The
limit for the last three quarters is therefore 36% instead of the table's 40%, which gave 0.970, 0.967 and 0.984.

**What failed.**

- The radius of empty lists alone raised footwear from 0.845 to 0.878, and changed the compacted categories not at all.
- Doubling only after a significant excess over the estimate gave 0.86 to 0.92 at `k` = 10. Too many queries stayed just below it.
- Ordering by the estimate alone left footwear at 0.927, since the estimate skips the lists that hold its hits.
- With the sensitive criteria for every search, ordinary queries scanned 30% more rows than a constant `nprobe` in `FittingTest`, and
  an unfiltered query sometimes scanned more lists than its filtered form. They now apply only where rows may be absent.
- The first version chose the hits among the 32 rows by their keys. The bounds of 34 candidates have higher gains than those of 3, so a
  bound put 5% of the nearest rows behind the second, on 8 views per item. The hits are now chosen by distance (`RanksTheSampleOfASmallKByDistance`).
- Rows first counted as absent only until the next calibration. In the first run on five new datasets, four met the target. The fifth
  had heavy tails, so its thinned lists were not nearly empty, and after a compaction it got 0.909 at `k` = 10 and 0.885 at 50. Any
  removal in a collection's history now counts, which gave 0.974 (17%) and 0.972 (21%). A restore [lost that history](bug-absent-rows-unnoticed.md).
- Growing by half instead of doubling saved a sixth of the rows, but takes more rounds.

**Tests.** `test_queries_of_an_absent_category_reach_target_recall` (0.88 to 0.94 before), `EstimateCheckTest`, and the list indexes in `SegmentReaderTest`.

**Cost.** Affected queries scan 2 to 8 times the rows, in more rounds, and overshoot the target. Where rows may be absent, which
includes every collection with a history of deletes or updates, ordinary queries scanned 8 to 20% more rows at `k` = 10 and 50, and up to 45% more at `k` = 1. A
default search with `k` below 32 selects 34 candidates. A candidate has 32 bytes instead of 24, and a scan response has the new
field `list_indexes`. Workers of older releases omit it, so a rolling upgrade [needs another check](bug-absent-rows-unnoticed.md).
