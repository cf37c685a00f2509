# Bug: many coordinators overloaded the workers without recovery

**Symptom.** On 40 machines, a retraining made each search several times as costly. At 1,500 queries/s, about as many searches then timed out as were refused, for six minutes.
Coordinators sent 1.6 hedges per first request, although the budget allows one in twenty.

**Cause.** Three limits assumed a few coordinators.

1. A request is hedged without budget after a quarter of its timeout, for a paused worker. Under overload, every request gets that old.
2. Only complete searches measured the slowdown of large ones. Once none completed, the scheduler assumed 4 and refused nothing. It also capped the slowdown at 32, below that of 37 coordinators sharing the workers.
3. Each coordinator always admitted 64 small searches, more than it receives within a timeout.

**Fix.** Clusters of up to seven workers are unchanged.

1. The budget also applies to a late hedge if a target's other holders are busy, and their last responses were as late.
2. A search that runs until its deadline counts as a measurement if no other was measured meanwhile. The cap is at least 4 per worker.
3. The minimum falls from 64 to 4 while most searches take over eight times the target latency. A minimum by the worker count alone would refuse searches on any cluster whose idle latency exceeds the target.

**Tests.** In `SharedWorkersTest`, 40 nodes get five times the capacity of their workers, in virtual time. Before, no small or large search was answered. Now over 99% of the capacity is.
Raising the cap alone changed nothing there. `HedgesWithoutBudgetOnlyToAHolderWithoutABacklog` covers the hedges.
