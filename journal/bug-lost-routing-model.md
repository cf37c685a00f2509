# `sivf node recover` ignored a routing model that every node had lost

Known from [forced-recovery.md](forced-recovery.md), and reproduced by `k18_lost_model_is_not_recovered.py`: the command printed "nothing to
discard", while no node became ready.

**Cause.** It asked only for segments and bitmaps.

**Fix.** It also asks the nodes for each model, and fails with the collection's directory and the remedies if none has it. The segments stay.

**Still open.** The collection does not serve again. Its segments hold the exact vectors, so a training could rebuild it, but loading a
segment needs its model. That was not attempted.

**Test.** `OperationsTest.RecoveryFailsIfEveryNodeHasLostTheModel`. **Cost.** None.
