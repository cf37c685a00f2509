# Pacing the log's feed

## Problem

Every node polled its parent again as soon as a batch had arrived. At 230 writes/s, that is about 170 batches per second on every edge of the tree, and each costs two packets, a wake-up and cold caches.
On 40 machines with two workers each, a machine sent 1,143 packets/s at 200 queries/s, of which the searches explain about 50. A relay had nine times the mean.

The tree also ignored roles. A coordinator, whose every search waits for the latest entries, could lie below two one-core workers.

## Design

- **The replicas feed up to 24 dedicated coordinators directly,** as leaves.
- **Any other node pauses for 50 ms after each batch.** A plain search uses [an older snapshot](early-search.md), now of 300 instead of 100 ms ago, and so do audits. Clusters of up to 27 nodes have no relay, and never pause.
- **A wait ends the pause,** on the node and, by a flag in the poll, on its ancestors. Waits in four consecutive pauses suspend the pacing for 250 ms, and for up to 16 s if they go on. That is the case under filtered searches, which need the latest snapshot.
- **A hedge first leaves a large entry to the relays.** After 10 ms, a waiting node fetches from the replicas. The commit of a flush into 1,600 shards has about 200 kB, so by arithmetic 400 workers would ask three replicas for 80 MB, up to three times,
  while read indexes share those links. A replica now reports only the size, and the node waits 0.5 ms per kB before it insists.

| Other option | Verdict |
|---|---|
| Any wait suspends the pacing | Built first. A repeated search waits on all its workers, so by arithmetic 100 of them per second would keep 400 workers unpaced. |
| Coordinators as the first level of relays, which is unpaced | Built and measured next. It doubled the bytes that a coordinator sends at 50 queries/s, on the event loop that limits its rate. |
| The parent delays its response | A wait would need a second poll on each level. Not built. |
| A longer group commit | It delays every write, and 50 ms would exceed their target. Not built. |
| A wider tree | Relays would exceed their links at 10,000 writes/s. Not built. |

## Measured

40 machines, 80 workers, 4 coordinators, 60M rows, 200 queries/s and 230 writes/s; one run each, at different times. This is the variant with coordinators as relays, in which 20 workers remained unpaced.

| Per machine of two workers | Before | After |
|---|---|---|
| Packets sent per second | 1,143 | 438 |
| Tunnel and interrupts | 9% | 5% |
| Event loops, cores | 0.12 | 0.08 |
| p99 of 5-second windows, ms | 75 to 91 | 50 to 75 |

The stolen time also differed, 17 against 13%, so the latency is only indicative. The gain of the hedge's rule is not measured.

**Wrong guess.** A lagging relay seemed to explain the tail at low rates. But p99 fell by at most a quarter with an older snapshot; most of it is the host's delay in waking idle cores.

The final design, with 100 workers on one loaded machine at 100 queries/s, in alternating runs. The last run starved during its import. About 12,000 of the packets are heartbeats of the import's connections, which close after 90 s.

| | Before | After |
|---|---|---|
| Packets per second | 40,900; 43,300; 40,100 | 30,000; 32,000 |
| A worker's event loop with its scans, ms per second | 19.2; 19.9; 17.9 | 13.3; 13.3 |

On 400 workers at 15,000 queries/s, a machine with two relays sent 11 MB/s and 1,940 packets/s, against 0.4 and 1,480 without one, and used about 0.1 cores more. Only one of the twelve least idle machines had a relay; most had lost half of their time to the host.

## Costs

- A search that needs the latest snapshot, at a rate too low to suspend the pacing, waits up to three round trips longer. So do the searches just after a commit.
- An early search is repeated if over two of its hits change within 300 instead of 100 ms.
- A replica has up to 16 children instead of 8.
- Behind a paused relay, the first large entry arrives 0.5 ms per kB later.

## Idle connections between workers

With the feed paced, half of an idle worker's packets were heartbeats on interactive connections that had carried a few calls at its start. Most led to the same ten workers, whose share thus grows with the cluster.
A worker without another role now closes those after 90 s, [like its bulk connections](large-fan-out.md#idle-connections), if it knew over 64 peers when it connected. Its next call to that peer needs a handshake.

On one machine with 100 workers that started one after another, 1,437 idle connections between workers became 800, in one run each. The rest belong to the workers that started first.

## Flushes into many shards

A flush builds a segment per shard, and its commit repeats all running searches. With 1,600 shards, the age limit of 60 s made segments of seven rows. It is now a quarter of a second per shard, so the limit of 64 MiB decides there:
by arithmetic, 230 writes/s of 768 dimensions are flushed every 119 s. The mean tail doubles to 11,000 rows. A higher limit was not built, because every query scans the tail, every node holds it, and a restarted node fetches it. The latency during a flush or a fold on 400 workers was not measured, and folds are unchanged.
