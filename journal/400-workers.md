# 400 workers

## Rehearsals on one machine

`scripts/scale_benchmark.py run`, with `embedding` of 64 dimensions and segments of 1,000 rows, on 3 to 14 cores that other work kept busy.
One run each. The latencies say nothing, since the load average was 40 to 270.

| Workers | Rows, lists | Ready | Load | Workers per query | Findings |
|---|---|---|---|---|---|
| 50, before the direct import | 400,000, 2,048 | 3 s | 177 s | 25 | Two calibrations took about 70 s. One lease expired. |
| 400 | | Never | | | See [the bug](bug-start-of-400-nodes.md). |
| 200 | 400,000, 2,048 | 22 s | 29 s | 60 | No lease expired. |
| 400 | 800,000, 4,096 | 43 s | 93 s | 78 to 100 | Calibration took 67 s of the load. No lease expired, and etcd used 0.5 cores. With a paused worker, 103 searches timed out. |

No answer was wrong. Such small data has almost no locality, so these runs test the control plane and not the fan-out.

## The question for separate machines

One machine cannot give 400 workers a core each, nor hold their rows. So only separate machines can tell:

1. Do 300M × 768 rows load on 400 workers of one core and 4 GiB, and at what cost per row?
2. How many workers does a query ask at that size, and which rate has p99 < 80 ms, also with a paused worker?
3. What limits that rate: the coordinators, the workers or the network?

Ten machines with the same rows per worker come first, to check the script, the memory and the rate of the import.

## Ten machines

`1aecb9f`, ten workers, 7.5M × 768, one run. The import took 160 s, or 213 core-µs per row with generating the rows, and the calibration 90 s.
With a worker paused for 4 s of 15, 400 queries/s had p99 53 ms at recall 0.956. At 1,000, 3% were refused.

## 400 workers: the rows load, and target 12 is missed

200 machines of 2 cores with two workers each; 3 control, 22 coordinator and 5 load machines of 4 cores; `embedding`, 300M × 768; 230 writes/s.
The traffic is tunneled, and other tenants took up to half of a sampled machine's CPU time. One run.

**Load, `b39d0c9`: 810 s,** or 1,080 core-µs per row, in 17,321 lists and 3,122 segments. The controller kept its lease.

| Upload | Training, on 33 workers | Partitioning | Building | Calibration |
|---|---|---|---|---|
| 105 s; a typical machine needed 60 | 240 s | 90 s | 295 s, of which 130 for the last 3% | 75 s |

**The first calibration chose 10,150 lists.** There were two causes, which no smaller collection had shown.

1. The hit network put 15% of the hits beyond rank 200, while 50 lists held 96% of the hits of 3,000. It was not fitted on so many
   large lists. Now a level also limits the estimated lists, from 4,096 lists of 4,096 rows on.
2. With that limit, over 3% of the hits stayed lost up to level 22. The first guess, the row codes, was wrong. From 32M rows on, the margin of
   lists is 2, which also turns off the cutoff; the two were not measured apart. Both size limits are guesses between 7.5M and 300M rows.

| Miss at k = 50 | Level 5, about 60 lists | Level 10, about 140 | Level 16, about 400 | Calibrated lists |
|---|---|---|---|---|
| Limit of lists | 8.9% | 5.2% | 4.1% | 373 |
| Also row and refinement margins of 2.2 and 1.5; removed | 8.5% | 4.6% | 3.6% | 277 |
| Limit, and a list margin of 2 | 5.9% | 2.6% | 0.9% | 102 |

A calibration with 4,096 queries took 12 minutes, so from 32M rows on it draws 512, and took 110 s.

**Searches,** uniform mix, 15 s each, in this order. Coordinators and controller had the code of `3cd0633`, and the workers `b39d0c9`. `target_recall`
was 0.9501, to force a calibration, and the audited levels of the earlier experiments were cleared. No answer was wrong.

| Offered per second | Answered | p50, p99 in ms | Recall | Lists | Workers per query | Workers' cores |
|---|---|---|---|---|---|---|
| 3,000 | All | 67, 180 | 0.964 | 95 | 21 | 92 |
| 8,000 | 6,360 | 158, refusals | 0.965 | 95 | 22 | 162 |
| 15,000 | 3,440 | Mostly refused | 0.982 | 238 | 49 | 174 |
| 1,000; one of the five load processes | All | 76, 197 | 0.986 | 256 | 49 | |

No rate had p99 < 80 ms. Before the third trial, audits raised the level from 8 to 14, although the true recall was 0.964; the cause is unknown.
At 3,000, the round took 56 ms, the batch wait 17 and the read index 8. Workers read 700 rows per query, and a tenth of the requests were
hedged. On a sampled worker's machine, the tunnel used more CPU time than the scans.
