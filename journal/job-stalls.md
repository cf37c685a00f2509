# Jobs that stall

## Problem

After its faults, each fault test requires one job of every kind within 120 s, which takes up to seven consecutive jobs.
Under TSan and ASan on a loaded machine, that failed with "timeout after 120 s: a new compact", mostly after partitions.

We suspected a worker that is cut off but keeps its lease, a lost task reply, and starvation of the low-priority build
threads. **All three guesses were wrong.** The record of a failing run holds each poll of a job, and so the time per step:

| Step, TSan, load average over 100 on 32 cores | Seconds of 210 |
|---|---|
| The job's calibration | 109 |
| Queued, mostly behind a background calibration | 62 |
| Submissions, and polls that a fault refused | 25 |
| Training and building | 8 |

The jobs that started long after the last fault still took 24 to 32 s each. The failures began when the load grew from
5,120 to 9,984 rows; up to 2,000 segment rows, calibration is skipped.

## Calibration

A calibration sent 512 queries at about eight probe counts, in batches of 16 and one batch at a time: some 250 sequential
fan-outs. The nodes used about a third of a core each, so it was bound by latency. Meanwhile the load changed enough rows
for a background calibration, which began in the half second between two jobs. The next job waited for it, made it obsolete,
and calibrated again.

One cycle of the load's six jobs, under TSan. The clusters of one experiment ran at the same time, once.

| Experiment | Option | Seconds |
|---|---|---|
| 1, load average 110 to 140 | 16 queries per batch, one batch at a time | 85 |
| | 128 queries, one batch | 75 |
| | 64 queries, 4 batches | 53 |
| | **16 queries, 8 batches** | 51 |
| 2, load average 60, with the drift check | As before | 44 |
| | **8 batches, and a job ends a background calibration** | 25 |

The second change was not measured by itself. With both, the time that jobs spend queued fell from 62 s of 210 to 7 s of 134.

Eight batches apply only up to 50,000 rows. Above that a batch is real work, and would delay the users' searches. Two options
were rejected. Probing all lists up to a larger size would only have removed calibration from the tests. Finishing a job
before its calibration would make the recall after a job depend on timing.

## Unreachable nodes that keep their lease

The first suspect was a real defect, although partitions of 4.5 s are too short to show it. While a partition spared etcd,
tasks kept going to a cut-off worker and its data was never rebuilt. A cut-off controller kept its role, and so stopped all
maintenance.

| Option | Assessment |
|---|---|
| Shorter task timeouts | A task can wait for a minute behind others on a healthy worker. |
| A node gives up its lease when it reaches too few others | Every node must ping: quadratic. |
| **The controller pings each node once per second** | Linear. Three failures make a node absent, and a controller that reaches only a minority resigns for 30 s. |

`JobFaultTest` now has this fault, and requires every job to finish within 20 simulated seconds of any fault. The first
version took 28 s for a training: the workers chose peers by their lease, and a read from the cut-off one costs a timeout
of 5 s. Each task now names the absent nodes, which the worker asks last.

A partition between two workers that both reach the controller still costs those timeouts.
