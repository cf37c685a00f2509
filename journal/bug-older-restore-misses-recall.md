# A collection that an older release restored stayed below its target after the upgrade

A gap in the fix for [restores](bug-absent-rows-unnoticed.md).

**Found by** an independent model-run test of the operator's tools (`collection_restored_before_upgrade_misses_recall.py`).

**How it showed.** Under `0695b4c`, a collection grew from 40,000 to 60,000 rows, lost 3 of 25 categories, and was backed up and restored.
After the upgrade, queries of those categories got a recall@10 of 0.89 to 0.90.

**Cause.** The old restore restarted `added_row_count` and left no mark on the model. Such a manifest equals that of a collection without
removals, as does one after an old [replacing import](bug-replaced-category-misses-recall.md).

**Fix.** A model that is trained while all nodes are upgraded gets `has_complete_row_history`. With any other model, the probe rule checks the hits
as if rows were absent. The script then gave 0.982.

**Limit.** Hits from workers of older releases have no lists. Doubling for them would at least double the scans of every collection during a rolling upgrade, so
the missing mark alone does not cause it. Until the workers are upgraded, the affected queries can keep the old release's recall.

**Rejected.** Treating every collection as lacking rows would charge the cost below to new collections too.

**Test.** `test_recall_holds_in_a_collection_that_the_previous_release_restored` (0.91 before).

**Cost.** Collections of older releases scan more until their next training, such as by `sivf retrain`. Scanned share of 1,000 ordinary queries
at `k` = 1, 10 and 50, on that test's data without deletes (59,000 × 14):

| Model | Before | After |
|---|---|---|
| Trained after the upgrade | 7.1%, 8.9%, 11.4% | The same |
| Trained by `0695b4c`, one of three nodes upgraded | 8.0%, 10.2%, 12.8% | 11.3%, 10.2%, 13.3% |
| Trained by `0695b4c`, all upgraded | 7.3%, 9.1%, 11.9% | 12.4%, 13.8%, 15.5% |
