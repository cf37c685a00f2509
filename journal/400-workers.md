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
