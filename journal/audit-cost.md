# The cost of audits and calibrations

## Problem

The reference of an audit scanned the codes of all rows for 200 surplus hits, and the searched lists exactly. With the new index, that is far more than the audited search. An earlier implementation,
which is not in the repository, measured 0.8 of 16 cores for audits, and a controller that lost its lease during a calibration on 400 workers.

## Changes

| Change | Effect |
|---|---|
| A reference scans the nearest lists for a threshold, and then all lists with wide margins under it | Each worker returns only rows below the threshold, instead of its own top `k`. Not timed by itself. |
| An exact search verifies one audit in 16, at a fixed cost, and 64 more after it finds a loss | A plain sample would have diluted a systematic loss sixteenfold. |
| Stable classes get 1% of the searches' CPU time, not of the threads' | Not measured. The searches' time is estimated from the audits' own repetitions, since `Executor` has no total. |
| Four concurrent batches instead of 16, and at most two with `k` above 1,000 | Not measured on many workers. |
| Trials reuse a query's ranking; central trials stop once they need most lists | Not timed by themselves. |
| Up to 10,000 rows: no central trials, and `k` = 3 and 25 share the trials of 10 and 50 | An import of 6,000 × 16 rows took 0.8 instead of 1.6 CPU seconds, in two runs each. |
| There, 320 instead of 512 queries | 0.45 s. Under TSan, these calibrations had taken 17 to 40 s, and a fault test timed out. |

Slowing audits down from 256 samples on was a mistake, and is undone: a class keeps its unaudited level until it has 512.

## On 80 workers

With 60M × 768 rows on 40 machines, audits took 8 to 13 cores for 95 s after each start of the controller, which was more than the searches at 600 queries/s. Afterwards they took under one core.

| Cause | Change |
|---|---|
| A coordinator multiplied its own four threads by the nodes per auditing node, although a worker has one. The budget was 13.9 cores here and 68 on 400 workers. | Idle nodes lend their actual threads: 4.1 and 20 cores. |
| A new controller has no samples, so it audited every class at the full budget until it had 512. | A class that the manifest calls audited is stable at once, until its samples cast doubt on it or raise its level. |
| A reference took 0.9 s of CPU time, since its bounds prune almost nothing. The smaller budget would have slowed the reaction to a low recall. | The graded reference below |
| Without a threshold, each worker finds its own top `k` for each trial. That also overstated the searches' CPU time, of which stable classes get 1%. | Seed rounds from 16 workers on. With fewer, an audit is limited by its round trips. |

An experimental build ran ten references for each of 255 audits of ordinary queries, whose default search had 100 of 7,746 lists. The repetition took 22 ms and the trials 193.

| Lists | List, row and refinement margins | CPU time, ms | Hits lost, % |
|---|---|---|---|
| All | 4, 4, 3 (the wide reference) | 888 | |
| All | 2, 4, 3 | 744 | 0 |
| All | 2, 2, 2 | 314 | 0.008 |
| All | 2, 1, 1 | 305 | 0.31 |
| All | 1, 4, 3 | 144 | 2.8 |
| All | 1, 1, 1 | 78 | 3.1 |
| 16 times the search's | 4, 4, 3 | 290 | 0.04 |
| 16 times the search's | 2, 2, 2 | 126 | 0.05 |

**The graded reference** merges two searches: 16 times the search's lists at 2, 4, 3, and all lists at 1.25, 4, 3. It loses only a hit that is both far and beyond that bound, and the first search alone loses 0.04%.
If over 1/32 of the hits are far, the wide reference runs after all, so a class whose neighbors lie anywhere is measured as before. 

The first version had eight times the lists, and a list margin of 1 in the others. With the limit of 4M rows removed, it passed the twelve tests of audits on real processes, once.
In 382 audits on the cluster, it took 290 ms against 700 for the wide reference, and seed rounds brought the trials to 78 ms. But it lost 0.1% of the hits, where we had expected 0.02%:
a hit in a far list lies at the edge of its fine list, so the default bound loses it far more often than other hits. The cost and the loss of the final version are not measured.

On 400 workers, the first audits of a new collection took about 15 cores. After a restart, the background threads had under 1 core at 10,000 to 15,000 queries/s.

- Row margins of 2 would save more, but [views of one item](bug-row-codes-discard-views.md) need 4, and this dataset cannot show that.
- Omitting the far lists would be blind to exactly the queries that audits exist for.
- **Wrong guess:** that audits were a steady cost. They were a transient, which each restart of a benchmark repeated.

## What remains

- Until it is stable, a class may use 4% of the threads' time at any rate of searches, since it must be audited within a minute. On image patches, with one busy core, the background threads then used about 9% as much as the query threads.
- Four threads gave 4 to 10 audits per second at 768 dimensions, so a class was audited after 50 s or more. The patches' level had not fallen two minutes later.
- A large calibration is hardly cheaper. The query threads used 31 to 38 s at 400,000 × 768 on a loaded machine, of which the two batches with `k` up to 10,000 took about a third, and 24 s on 500,000 patches before and after.
- A level that audits keep above the calibrated one counts in `miss_factor`, although they did not raise it.
