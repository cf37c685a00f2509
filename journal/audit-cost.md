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

## What remains

- Until it is stable, a class may use 4% of the threads' time at any rate of searches, since it must be audited within a minute. On image patches, with one busy core, the background threads then used about 9% as much as the query threads.
- Four threads gave 4 to 10 audits per second at 768 dimensions, so a class was audited after 50 s or more. The patches' level had not fallen two minutes later.
- A large calibration is hardly cheaper. The query threads used 31 to 38 s at 400,000 × 768 on a loaded machine, of which the two batches with `k` up to 10,000 took about a third, and 24 s on 500,000 patches before and after.
- A level that audits keep above the calibrated one counts in `miss_factor`, although they did not raise it.
