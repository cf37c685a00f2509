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

## The second run

`4d5c819a` ran on new machines with less stolen time, and coordinators of 4 cores. The load generator was changed to give each row an integer, its ID modulo 60,000, in both runs.
Trials of 12 to 20 s were sustained at every rate that was tried: p99 was 25 ms at 3,000/s, 31 at 4,000 and 49 at 7,000. The retraining ran beside **3,500/s**, in 22 trials of 56 s with pauses of 4 s, and beside five searches per second with the filters below.

**The goal is missed while two models have rows.** p99 then rose from about 28 to about 100 ms, and some searches were refused. From the last old segment on, no search failed, also beside an export and `sivf recall`.
No answer was wrong, recall was 0.968 to 0.971 in every trial, and no node was reported as unreachable. The retraining took 22 minutes.

| Phase | Duration | p50 in ms | p99 per trial, in ms | Failed, of 196,000 per trial | Lists, workers |
|---|---|---|---|---|---|
| Training, first step | 2 min | 17 | 67, 49 | 0 | 202, 13 |
| Two models, seven trials without another job | 11 min in all | 30 to 46 | 75 to 118 | 0, 0, 0, 198, 43, 25, 0 | 236 to 240, 21 falling to 15 |
| The same beside an export of **13,900 rows/s** with vectors | 115 s | 44 | 107 | 53 | 237, 21 |
| The same beside `sivf recall` on the query threads, and the export's end | 33 s | 42 to 48 | Refusals | 40,000, in two trials | |
| The same beside [`sivf recall` on the background threads](bug-recall-measurement-blocks-searches.md) | 68 s | 55 | Refusals | 3,128 | |
| One model: joining the pieces, with `sivf recall` (38 s) and an export of **16,600 rows/s** | 7.5 min | 19 to 22 | 39 to 69 | 0 | 223, 14 |
| Calibration | 74 s | 20 | 49 | 0 | 217, 14 |

The changed `sivf recall` ran on a fifth coordinator, on the load machine. The three measurements reported 0.963 to 0.968. The export was one client that read `/scan` in pages of 5,000 rows.

| Matching rows | Lists, workers with one model | p50, p99 in ms with one model | With two | Failed, of 1,320 | Recall |
|---|---|---|---|---|---|
| No filter | 236, 13 | 19, 53 | 39, 119 | 3 | 0.969 |
| 100% | 299, 16 | 36, 83 | 53, 118 | 3 | 0.974 |
| 20% | 491, 46 | 55, 122 | 82, 211 | 4 | 0.982 |
| 1% | 4,701, 58 | 59, 130 | 85, 184 | 3 | 0.989 |
| 1,000 | All 7,747, 65 | 56, 154 | 84, 201 | 0 | 0.994 |

These are medians over the minutes of the retraining, each with 60 searches, so p99 is a minute's slowest. Recall is that of 20 queries afterwards, against all lists.

## What stands in the way

With two models, the median machine's query threads used 0.55 to 0.65 cores instead of 0.4, and a coordinator 1.4 cores instead of 0.75. Between two builds, p99 was still 55 to 75 ms. The mean latency was then near the target of 60 ms, above which admission refuses searches.
Not tried: one request per worker for both models, pacing the senders, and pausing a job while coordinators refuse searches. A step's last tenth of the builds still took about a third of its time.

The two runs cost 121 core-hours. Neither had 400 workers.
