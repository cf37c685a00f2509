# Maintenance beside searches on separate machines

## Questions

Shards are selected by their yield only from 256 shards and 17M rows, and one machine has neither room for those rows at 768 dimensions, nor a network that a rewrite can fill.
So two runs use 80 workers on 40 machines, the smallest layout with that rule, and 60M × 768 rows.

1. Beside half of the sustained rate, which phase of a retraining delays the searches, and where does a step's time go?
2. Do a whole retraining, filtered searches, an export and `sivf recall` run beside that rate without a failed search, and at most twice its p99?

## The first run

It had 3 control machines of 2 cores, 4 coordinators of 3 cores, and one load machine. Traffic is tunneled, and other tenants took up to half of single machines, varying by the minute. All figures are single model-run trials of uniform queries beside 230 writes/s.
The load took 327 s. 4,000 queries/s were answered without a failure, and 5,000 were not. The retraining ran beside 2,000/s, in trials of 55 s. No answer was wrong, and recall was 0.965 to 0.972.

| State | p50, p99 in ms | Failed | Lists, workers |
|---|---|---|---|
| No job; its windows had a p99 of 60 to 225 | 26, 133 | 0 | 195, 13 |
| Training | 17, 64 | 0 | 195, 13 |
| First pass, with separate probing but no pacing; five trials | 31 to 60; refusals in each building phase | 5 to 18% | 235, 24 |
| First pass, paced, the step after a restart of all nodes | 40; refusals in one window | 1% | 238, 19 |
| The next step | 38, 108 | 0 | 237, 18 |
| Second pass, paced; five trials | 17 to 21, 44 to 79 | 0 | 225, 14 |
| First pass of a second retraining, paced, while one coordinator lost half of its cores | 71; refusals in 4 of 11 windows | 1.5% | 225, 22 |

So the [fixes](bug-retraining-overloads-searches.md) for the lists did not suffice, and the builds' transfers caused the refusals. What remains is that two models double a coordinator's CPU time, from 0.6 to 1.3 cores here.
After the restart, a few workers held most runs, and sent up to 330 MB/s, since only receivers are paced.
