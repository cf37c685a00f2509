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

**With processes.** Ten coordinators, ten workers and the load generator shared four cores of a loaded machine, with 300,000 × 768 rows and 2,500 offered queries/s for 12 s.
The programs alternated three times on the same data. The later one also had the [proportional batch delay](large-fan-out.md#the-batch-delay) and unrelated changes, and the three fixes were not measured apart.

| | Answered per second | Timeouts | Hedges per first request |
|---|---|---|---|
| `de4d7017` | 659, 675, 455 | 594, 398, 817 | 1.7 to 2.4 |
| With the fix | 1,604, 1,367, 1,492 | 5, 46, 9 | 0.43 to 0.48 |

The median of all searches, refused ones included, was still 410 to 620 ms. Hedges stay above one in twenty, since one becomes a message per other holder, and a late one is still free where that holder answers in time.
