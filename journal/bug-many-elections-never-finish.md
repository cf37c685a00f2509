# With many collections and slow syncs, elections never finish

**Found by** an independent model-run test of the log.

**Symptom.** With 600 collections and syncs of 300 ms, their leader is killed. About 400 have no leader from 5 s until 70 s, without progress, and
their upserts get 504.

**Cause.** A vote must be synced within 3 s, and all logs queue on 16 disk threads. Each retry claims a new epoch, which needs a new sync.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/log/elections_of_many_collections_never_finish.py`, expected to fail.
