# `sivf node recover` ignored a routing model that every node had lost

Known from [forced-recovery.md](forced-recovery.md), and reproduced by `k18_lost_model_is_not_recovered.py`: the command printed "nothing to
discard", while no node became ready.

**Cause.** It asked only for segments and bitmaps.

**Fix.** It also asks the nodes for each model, and fails with the collection's directory and the remedies if none has it. The segments stay.

**Second fix.** The collection still did not serve again, because loading a segment needs its model. The command now submits a training with
`replaces_lost_model`, and awaits it. While that job exists, holders open segments without lists and codes for the reads of tasks; searches never see
those. The job skips the flush, which would need the old model.

**Still open.** The command fails as before if no segment has a live row. By reading, it also does if the training reproduces the lost fingerprint, as
with a single row.

**Tests.** `OperationsTest.RecoveryReplacesAModelThatEveryNodeHasLost` and `RecoveryFailsWithoutAModelOrRowsToTrainOne`.

**Cost.** One optional field in `Job`. Lost supplied centroids are replaced by trained ones.

**Still open.** An independent model-run test showed that retraining a model of one list reproduces its fingerprint, so the lost file is reused
(`tests/known_bugs/known/lost_model_of_one_list_is_not_replaced.py`, expected to fail). No fix was attempted.
