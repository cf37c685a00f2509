# The check for absent rows did not run during an upgrade or after a restore

Both are gaps in the fix for [emptied lists](bug-emptied-lists-mislead-probe-rule.md).

**Found by** independent model-run tests of mixed releases and of the operator's tools.

**How it showed.** Queries of a deleted category got a recall@10 of 0.886 from the one upgraded node of three, and 0.89 to 0.90 after a restore, against 0.979 in the source.

**Cause.** Workers of `0695b4c` do not report the lists of their hits, so the check saw none. A restore keeps the centroids, but restarts the count from which deletes were inferred.

**Fix.** If rows may be absent and a sampled hit has no list, the rule doubles the lists until a doubling changes at most the permitted share of the sample. That gave 0.992
(38% scanned) with one node upgraded, 0.999 (41%) with two, and 0.996 (30%) with all. Until then, filtered searches and those of collections with deletes
scan at least twice their lists, in a further round. A coordinator of the old release keeps the old recall.

Restored and supplied centroids now always count as lacking rows, at that check's cost. An older release's restore has no mark, which was [another bug](bug-older-restore-misses-recall.md).

**Tests.** `test_recall_holds_during_an_upgrade_and_small_k_is_calibrated_after_it`, `ProbeRuleTest.DoublesUntilTheSampleConvergesIfItsListsAreUnknown`, and
`test_recalibration_keeps_recall_if_other_rows_remain_in_the_thinned_lists[True]`.
