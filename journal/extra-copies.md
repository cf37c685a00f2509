# Extra copies of hot shards

## Problem

With list ranges, queries for one product go to the same two holders. Replica choice cannot spread them any further.

## Decisions

The rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| What is copied | A whole shard. Flushes, merges and repair already follow a shard's holders. | One segment: a quarter of the bytes, but its lists' recent rows would stay on the overloaded holders. |
| What is counted | An estimate per query and worker: 10 µs, 1 ns per scanned row and 2 µs per returned candidate. The constants are guesses; only their ratios and a minimum load matter. | Probes alone: the nearest lists cost much more than those scanned with a threshold. CPU time: scans read no clock, so that they run in the simulation. |
| What the manifest stores | The extra holders are the last of `node_ids`, and one flag tells repair to keep them. Removing them restores the first placement. | Nothing: a new controller would drop the copies as a surplus, at peak load. |
| When to add | A holder is overloaded, and the shard is hot, in two consecutive polls | By heat alone: replica choice absorbs most skew without moving data. |
| How many | At most double per move | All at once: the overloaded holders are the only sources. |

A shard gains a copy above 1.5 times the mean load per copy, and loses one below 1.1 times for 60 s. The gap prevents oscillation. It
also means that a copy can outlive its cause: 70 s after the Zipf mix ended, 1.9 of 4.3% extra rows remained.

## Measured

Twenty nodes of one query thread on one 32-core machine with a load average of 66 to 118; 2M × 128 rows, 4,096 lists, 80 shards,
3,000 queries/s and 200 writes/s. Each value is the busiest node's query-thread CPU over the mean, in windows of 10 s. The crowd sends 30% of
the queries to three rows. Windows from the start of a mix or crowd until its copies exist are left out. The build without copies was
an earlier commit.

| Mix | Without copies | With copies, run 1 | Run 2 | Extra rows |
|---|---|---|---|---|
| Uniform | 1.20 to 1.21 | 1.22 to 1.26 | 1.12 to 1.14 | 0.6% and 0 |
| Zipf | 1.24 to 1.30 | 1.13 to 1.17 | 1.12 to 1.17 | 4.3% and 4.4% |
| Crowd | 1.25 to 1.44 | 1.11 to 1.21 | 1.13 to 1.14 | 9.9% and 7.5%; up to 5 holders |

The skew without copies is far below the 2.3 that one copy per list gave in a simulation. Latency followed the machine's other load, so
these runs show no gain in it: the crowd's p99 was 71 ms without copies, and 130 and 64 ms with them.

## Calibration looked like load

On 2 cores, a collection that no client searched gained copies of 6 segments. Its calibration of 0.3 s had overlapped a poll, and
so counted in two consecutive intervals. Requiring a third interval would delay every reaction by 2 s, and a calibration on a slow
machine would still span it. Workers now leave its scans out.

## Limit

Here a move took under a second. A shard of 300M rows on 40 workers has 1.1 GB, so each doubling takes a projected 22 s at 50 MB/s.
Until then, only spare capacity and admission control protect the latency.

## On 40 machines

At full size, the policy above was the main cause of bad windows. Per-second samples of every node showed episodes of 25 s in which the
mean node received 45 MB/s more, one sent 350 MB/s, and up to 13% of 100,000 queries/s were refused. The controller was copying about 40
shards at once, **under uniform traffic**. Replica choice gives a fast machine 1.3 times the mean load on purpose, and the policy read
that as overload. It probably also caused the spikes that had followed a kill by 10 to 20 s, which have not recurred since.

| Rule | Result |
|---|---|
| Any holder above 1.2; a shard's copies at most double | As above. A holder of several hot shards sent them all. |
| Any holder above 1.5; a holder sends one shard's bytes per move | Still 15 copies at once under Zipf, with p99 90 to 100 ms against 67 |
| Every holder above 1.4; two copies per move | No bad window from copies. A simulation test failed: with first holders preferred, the second can be idle. |
| **The holders' mean above 1.4; two copies per move** | The same, and the test passes |

One or two copies at a time had no visible effect on latency. The trial on one machine could not show any of this, because its moves
took under a second.
