# The codes discarded true neighbors at any nprobe

**Found by** independent model-run tests of search and of real data (`projected_codes_discard_views_of_same_item.py`,
`projected_codes_discard_relit_photos.py`). The loss of the block bound showed while checking the fix on other data.

**How it showed.** With all lists probed, recall@10 was 0.84 on 20 views per item, against a promised 0.99.

**Cause.** A projected row's bound was its distance in the principal axes times a gain above 1. The gain stood for the distance
outside the axes, and was calibrated on neighbors within one list. Another view of the query's item has no such distance, and lies
in another list. The limit of the block gain was raised by the same assumption.

The block gain of unprojected segments is calibrated within a list too. The neighbors of a query from outside lie at the near edges
of their blocks, so it discarded 1.5% of them.

**Fix.** No bound assumes a distance outside the axes, in the narrow and the wide layout. An unprojected block's gain is multiplied
by 0.85. Both apply when a segment is read, so stored segments need no rewrite.

Recall@1, @10 and @50 with all lists, of 600 queries, on segments that `0695b4c` wrote:

| Data | Before | After | After, without block bounds |
|---|---|---|---|
| 20 views, `cosine`, 60,000 × 128 | 0.763, 0.841, 0.943 | 1.000, 1.000, 1.000 | The same |
| 8 views, `l2` | 0.637, 0.831, 0.953 | 0.998, 1.000, 1.000 | The same |
| 3 views, `l2` | 0.917, 0.975, 0.991 | 1.000, 0.999, 1.000 | The same |
| Relit Fashion-MNIST | 0.968, 0.993, 0.998 | 1.000, 1.000, 1.000 | The same |
| A deleted category of 40, 400,000 × 24 | 1.000, 0.994, 0.985 | 1.000, 0.999, 0.998 | 1.000, 0.999, 0.999 |
| `catalog`, 1M | 0.997, 0.998, 0.994 | 0.998, 1.000, 1.000 | The same |

The other 27 datasets, with 64 to 768 dimensions and up to 90 factors among those with views, had at least 0.998 afterwards. The
bounds remain statistical: the block bound of projected lists stays, since removing it changed none of these figures. We found
no data on which the wide layout lost neighbors before the fix.

With the smaller loss, 20,000 Gaussian rows got 0.9973 at a `target_recall` of 0.99, above the 0.996 that
`test_target_recall_sets_the_recall_and_the_scanned_rows` allows. The least margin of small collections had been making up for the
loss. For a target above 0.98 it is now −0.75 instead of 0.5, so the fit decides.

**Tests.** `ItemViewTest` (0.82 before) and `AbsentCategoryTest` (0.988 before).

**Cost.** More rows reach the refinement. An earlier trial of the row bound alone took about 1.5 times the CPU per query on 1M
`catalog` rows, on a loaded machine. No format changes.

**Excess recall at high targets.** `test_target_recall_sets_the_recall_and_the_scanned_rows` then failed now and then. In 36 calibrations
on 12 imports, a target of 0.99 gave 0.9947 to 0.9970 (limit 0.996), and 0.95 gave 0.975 to 0.979 (limit 0.98). On 0695b4c, 0.99 gave 0.9952 to 0.9963.
The hard queries were not the cause. There were two:

- After a raise of the target, the trials ranked lists by the `default_nprobe` of the old target, and so missed more than later searches.
  A first pass now measures the probe count, which doubles the cost of that calibration.
- At 0.99, three standard errors took about a quarter of the permitted miss, and the reserve another. Below 250,000 rows and a margin
  of 0.5, a permitted miss up to 0.01 now has no reserve (`FitMarginTest.ReservesNoMissOfTinyCollectionsAtHighTargetsAndLowMargins`).

In 28 imports, 0.99 then gave 0.9917 to 0.9939, and 0.95 gave 0.965 to 0.972. A first attempt applied both changes under `dot` too, where
the `offset` data fell to 0.985 for a target of 0.99 in four of five imports. Without them it had 0.991 to 0.996.
