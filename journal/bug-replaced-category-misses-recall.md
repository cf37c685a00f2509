# An import that replaced whole segments hid the removal of their rows

A gap in the fix for [emptied lists](bug-emptied-lists-mislead-probe-rule.md).

**Found by** an independent model-run test of the operator's tools (`replaced_category_misses_recall.py`).

**How it showed.** A second import with the same 60,000 IDs lacked 3 of 25 categories. Their queries got a recall@10 of 0.89 to 0.90.
Imports that replaced whole segments with under 25% of the rows also started no calibration.

**Cause.** `MayHaveRemovedRows` and `CountAddedRows` rely on `added_row_count`, which grew by a commit's net gain in stored rows. An import removes
the fully replaced segments in the commit that adds its own, so the gain was 0. A flush that absorbs segments with deleted rows undercounted likewise.

**Fix.** Once all nodes are upgraded, both commits state their `new_row_count`, and `added_row_count` grows by at least that. The script then gave 0.976.
Models from before that time [count as lacking rows](bug-older-restore-misses-recall.md), which covers existing collections.

**Tests.** `test_recall_holds_after_an_import_replaces_whole_segments` (0.89 before) and `CollectionStateTest.CountsNewRowsThatReplaceRemovedSegmentsAsAdded`.
No test checks the count of an absorbing flush.

**Cost.** An optional field in `CommitTransactions`. Collections with such imports or flushes now get the check for absent rows, and calibrate as often as documented.
