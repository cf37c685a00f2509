# With many collections and slow syncs, elections never finish

**Found by** an independent model-run test of the log.

**Symptom.** With 600 collections and syncs of 300 ms, their leader is killed. About 400 have no leader from 5 s until 70 s, without progress, and
their upserts get 504.

**Cause.** A vote must be synced within 3 s, and all logs queue on 16 disk threads. Each retry claims a new epoch, which needs a new sync.

**Fix.** A voter waits up to 5 min for its sync, and neither starts nor supports another election meanwhile. A candidate waits for its own
sync, as long again, and then for a timeout that starts at 3 s and doubles whenever it expires. The transport still fails the call to a dead or
paused voter. A voter with a hung disk blocks nothing, since the other two need no support from it.

**Test.** `LogSlownessTest.ElectsALeaderWhileSyncsWaitInALongQueue`.

**Still open.** In a later run on a loaded machine, 48 of 600 logs made no progress from 15 s until the limit of 70 s. The cause is unknown.
`tests/known_bugs/log/elections_of_many_collections_never_finish.py` is expected to fail at times.
