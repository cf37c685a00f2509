# Costs that grew faster than the node count

## Problem

The design is for 400 workers and 6,000 segments, but nothing had run with more than 40 nodes.
`bench/measure_scaling.py` runs 50 to 400 processes on one machine with the same load and compares their costs. The
machine had a load average of 50 to 500 throughout, so the evidence is counts and CPU time. Every figure is a single run.
The current figures are in [benchmarks](earlier-benchmarks.md#up-to-400-nodes).

The first guess was that applying the manifest would be quadratic, because each edit copies it on every node. The median
node's CPU time for the import was 1.7, 1.8 and 2.2 s at 50, 100 and 200 nodes, so it was not: an import publishes all its
segments in one edit. Three other costs grew too fast. The original code was not run with 400 nodes.

## 1. Every change made every node read all keys

A watch only signalled that something had changed, and the node then read the whole prefix. One change cost etcd N reads of
2N keys. Those reads delayed lease renewals, and each expired lease was another change.

| Bytes that etcd sent, MB | 50 nodes | 100 | 200 |
|---|---:|---:|---:|
| One worker pauses and returns: reads | 0.86 | 4.9 | 14.2 |
| The same: events | 0.59 | 1.2 | 2.5 |
| All nodes start: reads | 1.6 | 8.7 | 93 |
| The same: events | 0.90 | 3.7 | 15.5 |

During the import at 200 nodes etcd sent 321 MB in 78 s, and that run had 146 expired leases. With events as the only change
it sent 37 MB in 131 s, on a busier machine.

A node now applies the watch's events to its copy. It discards events that race with a read, since the read may be older
and a view must not go back. The losers of a controller election also wait for the watch instead of reading. A full read
remains every 200 ms per member, at random phases, because no watch reports that etcd has lost data. The gateway client
had parsed the last message that had arrived, which was harmless for a signal and would have skipped events.

Not built: a watch that stays open. A node replaces its watch every second, because a paused etcd member is silent. With
two lease renewals per second, etcd serves 3 requests per second and node, and uses two cores at 400 nodes. That is
linear, but it is the largest idle cost after the nodes' own 8 ms/s.

## 2. Hedges paid for hedges

20 searches with one paused worker sent 59, 1,519 and 13,734 hedge messages at 50, 100 and 200 nodes; at 200 nodes they
had about 3,800 first attempts. A hedge cost 20 credits and each response earned one. But the 15 segments of a request have
up to 15 other holders, so a hedge earned back 15 credits, and with 20 segments per request there would be no limit at all.

Only first attempts now earn credit. The counts became 977, 767, 3,219 and 6,999 at 50 to 400 nodes, which is 5% of the
requests times 15 messages: on this machine nearly every response is late, so the budget is always spent. The 59 was a
quieter moment. Charging each message instead was not tried. It would make the hedge of a large request unaffordable for
a coordinator with little traffic.

## 3. Calibration awaited N²/4 responses

It ran one batch per four workers concurrently, and in the row-range layout each batch asks nearly every worker. It now
runs at most 16, which changes nothing up to 67 workers. The controller's CPU time for the import, of which a profile
showed mostly the fan-out of these searches, was 5.1, 14.6 and 40 s at 50, 100 and 200 nodes, and 44 s at 200 with change 1
alone. With changes 2 and 3 it is 3.8, 8.1 and 16 s, and 55 s at 400 nodes. Those two were not measured
separately. It still grows faster than the node count until the query count reaches its limit, at 10 million rows.

## What the script got wrong

After the pause it asked each node in turn until that node saw all others live. The first run with 400 nodes got too
little CPU time to renew all leases, 610 of which expired, and that wait took minutes. No search failed or changed. The
script now waits only for the coordinator.

| 400 nodes | First run | Second run, in the documentation |
|---|---:|---:|
| Expired leases | 610 | 2 |
| Median search under load, ms | 136 | 48 |
| Slowest search during the pause, ms | 308 | 66 |
| Import, s | 187 | 109 |
| Bytes that etcd sent while the nodes started, MB | 61 | 182 |

The last difference is unexplained; slow reads that were hedged to other etcd members are a guess.
