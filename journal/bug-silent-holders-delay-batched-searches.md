# Searches that need only live workers wait for silent ones

**Found by** independent model-run tests of search and of recorded histories.

**Symptom.** Both holders of a segment are paused. Searches that succeed alone take their whole timeout, or get 504, when they are batched with one
that needs that segment.

**Cause.** Finished queries leave a round only once five sixths of its targets have answered (`IsNearlyComplete`). A round with fewer than six targets
never reaches that share.

**Fix.** Whatever share has answered, finished queries also leave a round after its start and after each response, with a delay of 50 ms or the
round's straggler delay, and at most an eighth of the timeout. None of 3,253 and of 20 unrelated searches was then delayed or refused.

**Cost.** A round of over 50 ms may be divided, which adds messages. That was not measured.

**Not covered, from reading.** A query whose hits were overwritten during an early search is repeated only when the attempt of its whole batch has
ended.

**Tests.** `SilentHolderTest`.
