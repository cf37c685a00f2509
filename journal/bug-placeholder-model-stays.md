# A model that was trained on placeholders stayed

**Found by** a trial of the product as a user. 60,000 zero vectors were upserted and compacted, and then overwritten with real ones. A minute later, each search still scanned all rows.

**Cause.** Uneven lists start a retraining [once half of the rows are newer than the model](bug-drift-within-lists.md). The zeros themselves had started one, and the overwrites were flushed while it ran.
The model recorded the collection's count of added rows when its training ended. So it counted rows as known that it had never seen.

**Fix.** The model records the count from before its training.

**A second bug** showed in the same rule. If all rows are equal, a training returns the current model again, and that keeps its old count. After the zeros were upserted a second time, each retraining therefore started the next one.
An automatic training now changes such a model by one ULP, as the replacement of a lost model does, so that it is a new model with a new count.

**Cost.** None was measured. A collection with uneven lists retrains a little earlier if it is written to during a training.

**Tests.** `AutomaticTrainingTest.RowsFlushedDuringATrainingAreNewerThanItsModel` and `RewrittenEqualRowsAreRetrainedOnlyOnce`. `test_overwriting_upserted_placeholders_starts_a_retraining` is the original case on real nodes.
