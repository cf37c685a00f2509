# Forming batches in the client

## Problem

A batch costs about 70 requests between nodes, whatever its size. With 40 coordinators and 100,000 queries/s, each needs
24 ms to collect 60 queries, and latency on the tunneled network rises with the message rate. A longer delay or fewer
coordinators had [both lost](cluster-throughput.md#experiments).

A client process has a higher rate than a coordinator: 12,500 queries/s against 2,500. If it sends 10 ms of queries to one node,
and the next 10 ms to another, batches are twice as large at under half the wait.

## Steps

Single runs of 6 to 10 s on 40 machines with 300M rows and the first codec. Packets are per node and second.

| Step | Queries/s | Batch | Packets | p50, ms | Refused |
|---|---|---|---|---|---|
| gRPC stream, groups of 2 ms, batches formed by the nodes | 80,000 | 54 | 12,000 | 64 | 6% |
| Groups of 10 ms | 80,000 | 55 | 10,100 | 70 | 4% |
| Hedges and retries join groups too; faster endpoints get more turns; admission relaxed | 80,000 | 110 | 7,800 | 51–56 | 0 |
| The same | 70,000 | 101 | 7,300 | 54 | 0 |
| Groups of 18 ms | 70,000 | 169 | 5,400 | 66 | 0 |
| Groups of 6 ms | 80,000 | 70 | 11,500 | 65 | 0 |
| Groups of 10 ms, to only 12 of the nodes | 80,000 | 128 | 7,100 | 66 | 0 |

- **The second row was a surprise.** Groups had 100 queries, and batches 55. A node refused part of a burst, or a burst was
  hedged, and the client spread those requests singly over all endpoints, where each started its own batch.
- **Larger is not better.** A burst is routed and sent by one node: 169 queries took 9 ms to route, against 6 ms for 101.
- **Busy coordinators were the fastest.** Weighing turns by latency gave one node 12,700 queries/s, and it had the lowest
  latency of all. We guessed that dedicated coordinators would therefore win; the last row shows otherwise. That node simply
  had the quietest host.

## Routing while the group fills

The client waited 10 ms and the node then routed for 7. Now the client sends a group in parts of 32, and the node routes each
part on arrival. It must know when the group ends:

| Signal | Drawback |
|---|---|
| A gap in the arrivals | Waits for the gap, and network jitter splits groups |
| The remaining time, in each request | Jitter again |
| **`has_successor` on all requests but the last** | A lost last request delays the others by the ordinary batch delay |

The client always keeps one request back, so that a group at a low rate still has an end. This landed together with the
second codec, so its gain was not measured by itself. With 137 queries per batch on 30M rows, a part takes 1.4 ms to route,
and only the last part delays the batch.

## What did not matter

Threads waited for a core although a third of the CPU was idle, so we tried the scheduler again, at 80,000 queries/s: pinning
the scan threads, keeping them off one core, slices of 0.2 and 20 ms, nice 0 and 19, and a lower weight for the whole
process. All gave p50 57–62 ms against 51–56 unchanged. On five machines, CUBIC instead of BBR was no better either.

## With one round

After [predicted thresholds](threshold-prediction.md), a read index still took 13 ms at 100,000 queries/s, against 9 at 60,000, with only
an eighth more packets. Across trials it followed the bytes per node. A burst of 139 queries sends 750 kB from one machine, which takes
over 4 ms at the measured bandwidth, and nearly as much returns. Single trials of 8 to 10 s at 100,000:

| Change | MB/s per node, both ways | Batch | p50, ms | p99, ms |
|---|---|---|---|---|
| None, in three trials | 68–70 | 139 | 43–48 | 86–92 |
| First holders preferred by 1 ms of imbalance; by 2.5 ms | 63; 62 | 139 | 43; 43 | 83; 88 |
| Plus candidates without a separate key, Zipf | 54 | 140 | 43 | 82 |
| Groups of 5 ms | 52 | 82 | 36 | 70 |
| Groups of 3.5 ms | 51 | 70 | 37 | 67 |
| **Groups of 5 ms, and a burst of 32 starts at once** | 54 | 70 | 35 | 67 |

The best group had been 10 ms with two rounds, so this setting had to be tuned again. A busy loop at idle priority on every core, meant to
avoid waking virtual processors, halved the throughput: the kernel schedules each session as a group, whatever its threads' priority.
