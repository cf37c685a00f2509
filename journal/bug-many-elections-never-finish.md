# With many collections and slow syncs, elections never finish

**Found by** an independent model-run test of the log.

**Symptom.** With 600 collections and syncs of 300 ms, their leader is killed. About 400 have no leader from 5 s until 70 s, without progress, and
their upserts get 504.

**Cause.** A vote must be synced within 3 s, and all logs queue on 16 disk threads. Each retry claims a new epoch, which needs a new sync.

**Fix.** A voter waits up to 5 min for its sync, and neither starts nor supports another election meanwhile. A candidate waits for its own
sync, as long again, and then for a timeout that starts at 3 s and doubles whenever it expires. The transport still fails the call to a dead or
paused voter. A voter with a hung disk blocks nothing, since the other two need no support from it.

**Test.** `LogSlownessTest.ElectsALeaderWhileSyncsWaitInALongQueue`.

## Two candidates superseded each other

**Symptom.** After that fix, `elections_of_many_collections_never_finish.py` on a loaded machine left 48 of 600 logs without a leader from 15 s until
70 s. In five more runs, the count stalled at 1, 2, 15, 18 and 50. Four were stopped early; the single log had a leader after 60 s.

**Cause.** A build that logged each campaign showed the two replicas taking turns: each campaign lasted about one sync (11 to 12 s in the queue), got no
vote, and was superseded. It starts when a replica claims epoch N+1 before the vote request for N arrives. Each voter then has two `HandleVote` calls
pending. The first ended with its sync and set `leader_expiry_time` to 700 ms later, although the second still awaited its own sync. The loser of N
then claimed N+2, and the end of the vote for N+1 released the other candidate in the same way. A first guess, that the poll's fixed timeout of
300 ms expires under load, was wrong.

**Fix.** Only the last accepted vote resets `leader_expiry_time`. No message or file changes. If the later candidate dies, the next election starts
after the sync of its vote, as it does after a single vote.

**Test.** `LogSlownessTest.StartsNoElectionWhileTheLaterOfTwoVotesAwaitsItsSync` fails with all 8 seeds without the fix. With it, the script's
six runs each had 600 leaders within 25 s.
