# What the fixes of 0.5.0 cost the main job

`scripts/benchmark --dataset embedding --rows 3000000 --mix uniform --duration 20`, on an idle 32-core EPYC. The builds alternated, and each cell lists three runs in order. No answer was wrong.

| Figure | 0.4.0 (`299724b8`) | `62f2c7f2` |
|---|---|---|
| Sustained queries/s per core | 206, 280, 221 | 231, 231, 285 |
| p99 at that rate, ms | 68, 78, 58 | 62, 73, 61 |
| Server CPU time per query, µs | 2,749, 2,634, 2,629 | 2,569, 2,742, 2,340 |
| Recall of the truth queries | 0.9662, 0.9661, 0.9663 | 0.9663, 0.9661, 0.9657 |
| Recall in the benchmark's last line | 0.965, 0.966, 0.966 | 0.961, 0.964, 0.963 |
| Recall of 200 wide searches against exact ones | 0.9961, 0.9973, 0.9975 | 0.9925, 0.9959, 0.9951 |

The rates do not differ beyond their spread. The last two recalls are lower in all three runs, and the cause was not investigated. The job has no filter and no update; the entries of those fixes have their own costs.

## After the changes of speed

The same command, with the [changes of speed](speed-on-400-workers.md) and most fixes of the limits. No answer was wrong.

| Figure | 0.4.0 (`299724b8`) | `0e1c2dbf` |
|---|---|---|
| Sustained queries/s per core | 200, 160, 247 | 254, 282, 293 |
| p99 at that rate, ms | 74, 63, 67 | 67, 62, 63 |
| Server CPU time per query, µs | 2,931, 3,082, 2,611 | 2,309, 2,194, 2,167 |
| Lists | 194, 196, 189 | 135, 138, 135 |
| Recall of the truth queries | 0.9663, 0.9661, 0.9663 | 0.9639, 0.9640, 0.9643 |
| Seconds for which the cores waited for the host | 14, 25, 1 | 8, 1, 2 |

The medians differ by 41%, but the host was slower in two runs of 0.4.0. The third pair was quiet, and differs by 19%. These runs do not separate the cost of the fixes from the gains.
