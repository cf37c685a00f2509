# `sivf node recover` ignored a routing model that every node had lost

Known from [forced-recovery.md](forced-recovery.md), and reproduced by `k18_lost_model_is_not_recovered.py`: the command printed "nothing to
discard", while no node became ready.

**Cause.** It asked only for segments and bitmaps.

**Fix.** It also asks the nodes for each model, and fails with the collection's directory and the remedies if none has it. The segments stay.

**Second fix.** The collection still did not serve again, because loading a segment needs its model. The command now submits a training with
`replaces_lost_model`, and awaits it. While that job exists, holders open segments without lists and codes for the reads of tasks; searches never see
those. The job skips the flush, which would need the old model.

**Left open by it.** The command failed as before if no segment had a live row. By reading, it also did if the training reproduced the lost fingerprint, as
with a single row.

**Tests.** `OperationsTest.RecoveryReplacesAModelThatEveryNodeHasLost`, and those of the third fix.

**Cost.** One optional field in `Job`. Lost supplied centroids are replaced by trained ones.

## Third fix: small and empty collections

**Found by** an independent model-run test (`lost_model_of_one_list_is_not_replaced.py`). Reads got 503 after the recovery if the model had one list, or if
every row of the segments had been overwritten.

**Cause.** A model of one list is the mean of the rows, so the training reproduced the fingerprint, and the manifest keeps its file for a known fingerprint.
Without a live row in a segment, the training kept the current model.

**Fix.** The replacing training also reads the tail, and sends the manifest's fingerprints as `BuildModelRequest.replaced_fingerprints`. The worker moves one
centroid component by single ULPs until the fingerprint is new. Without any live row, it builds one list at the origin, or on the first axis for cosine.
Replacing the file under the same fingerprint was rejected without an attempt: older nodes would apply that commit differently.

**Tests.** `OperationsTest.RecoveryReplacesALostModelThatTrainingReproduces`, `RecoveryTrainsOnTheTailIfNoSegmentHasALiveRow` and
`RecoveryReplacesALostModelWithoutALiveRow` fail without the fix. The last replaces `RecoveryFailsWithoutAModelOrRowsToTrainOne`, which expected the failure.
Both cases of the script and its control pass.

**Cost.** One optional field of a task, and no change to the log. An older worker ignores it, so the command can fail as before until the upgrade ends.
