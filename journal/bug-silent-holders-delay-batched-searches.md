# Searches that need only live workers wait for silent ones

**Found by** independent model-run tests of search and of recorded histories.

**Symptom.** Both holders of a segment are paused. Searches that succeed alone take their whole timeout, or get 504, when they are batched with one
that needs that segment.

**Cause.** Finished queries leave a round only once five sixths of its targets have answered (`IsNearlyComplete`). A round with fewer than six targets
never reaches that share.

**State.** Open. No fix was attempted yet.

**Tests.** `tests/known_bugs/search/silent_shard_fails_unrelated_batched_searches.py`,
`tests/known_bugs/history/silent_holders_delay_unrelated_searches.py`, expected to fail.
