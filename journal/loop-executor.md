# One thread for the event loop and the scans

## Problem

On [400 workers](400-workers.md) with `--threads=1`, the event loops took 6 ms per query, or 270 µs per request, and a quarter of the query threads' time was in the kernel. A request woke the loop, then the query thread, then the loop again.
In a virtual machine, each wake-up of an idle core is an interrupt between processors and an exit to the host, and so is each programming of a timer. Each packet also cost about 100 µs of a tunnel on both sides, even a bare acknowledgment.

## Method

`request_path_benchmark` imitates a worker: 22 connections send 3,300 bytes at random times, and each request computes for 400 µs, which is subtracted. It ran on four cores of a loaded AMD EPYC VM under Linux 7.3, over loopback.
The server's time includes the delivery of its response. Cells are per request, in three alternating runs.

## Wake-ups

| Requests/s | Executor | Server's CPU time, µs | Context switches |
|---|---|---|---|
| 800 | `ThreadPool` | 104, 124, 100 | 2.5, 2.4, 2.5 |
| | **`LoopExecutor`** | 57, 61, 54 | 0.78, 0.80, 0.81 |
| 1,600 | `ThreadPool` | 72, 78, 84 | 2.2, 2.1, 2.0 |
| | **`LoopExecutor`** | 38, 40, 49 | 0.37, 0.34, 0.33 |

With `LoopExecutor`, one thread alternates between the loop and the closures. A request that arrives during a scan waits in its socket and wakes nobody, so the cost falls as the load rises.
The thread has the normal scheduling policy, so it no longer waits for the [time slice of a background thread](background-scheduling.md). Background threads have a niceness of 10 instead of 15 there, which keeps their share.

These options were reasoned about, not built:

| Option | Why not |
|---|---|
| Run scans with a small estimate directly on the loop | A page fault on a hung disk would stop heartbeats and the log. No estimate foresees it. |
| Write the response from the query thread | It saves one of the three wake-ups, and every connection and permit would need a lock. |
| Lend the loop's thread to a `ThreadPool` while that is idle | After one disk read or stolen time slice, the pool's thread keeps the work until its queue is empty, which at peak load is never. |
| Let an idle thread spin | The other worker and the tunnel need that core. |
| The same executor for more threads | A loop that can have a core to itself should not wait for a scan. Those nodes receive batches, which share the wake-ups. |

A spare thread takes over the loop at once in a `BlockingScope`, and otherwise after 10 ms. For that it wakes up to 100 times per second while closures run, and never on an idle node.

**Cost.** On such a node, every message waits for the current step of a scan, which takes about a millisecond, and at most for 10 ms. Profiles show the loop's time under `sivf-query`.

## Only for workers without another role

The first version applied to every node with one thread, on the guess that a millisecond per message would not matter. It does for the log and the coordinator, whose requests take several messages each.
Three nodes with all roles, each on one core that compilers also used, served 1,500 searches/s and 230 writes/s on `embedding` 100,000 × 768. The third pair of runs was overloaded.

| Executor | Searches, p50 in ms | Writes, p50 in ms |
|---|---|---|
| `ThreadPool` | 5.3, 10.5, 78 | 2.4, 4.0, 8.6 |
| `LoopExecutor` | 6.0, 7.3, 11.9 | 7.3, 7.8, 10.0 |

The highest rate did not differ measurably, since those nodes receive batches. They therefore keep the pool.

## Cache misses

In profiles of two worker machines of a cluster of 40, the largest functions on the loop were `FindSegment` and `FileCache::GetLoadedSegment`, with 0.17 to 0.44% of a machine, or roughly 12 to 30 µs per request. A scan leaves the caches and the TLB cold,
so each step of a binary search over the manifest misses both. `FileCache::GetSnapshotSegment` now keeps its results in a hash table until the manifest or a loaded file changes.
`ChangeSnapshot::CountChanges` took 0.09 to 0.25%, and now compares the first change before it searches.
In one later profile of each machine, the lookup took 0.03 and 0.04%, and `CountChanges` 0.02 and 0.07%. That build also had other changes, and the runs did not alternate.

## Packets

| 800 requests/s | TCP segments per request |
|---|---|
| Before | 2.47, 2.45, 2.45 |
| **`TCP_QUICKACK` cleared before a write that follows a pause** | 2.26, 2.28, 2.29 |

A coordinator sends a worker a request every 27 ms on average. If none follows a response within 40 ms, Linux sends a bare acknowledgment, and then also acknowledges the next response at once. The second is avoidable.
The first remains, for 23% of the responses at this rate: no socket option lengthens the delay.

The heartbeat timers of all connections now expire at eight times per interval, instead of at one time each. That bounds their wake-ups to 16 per second, from about 80 on a worker and 800 on a coordinator; this was computed, not measured.
A single time would send the heartbeats of 400 connections in one burst.

## What remains

A request still makes one `sendmsg`, two `recv` and about five `epoll_wait` calls. In a local profile of workers, sending took 3.8% of the CPU time, sleeping 3.6% and receiving 0.9%. Only fewer messages lower the first two.
A private queue of posted closures would save one `epoll_wait` that returns at once, and was not built.

The loop of a coordinator spends 27% of its time in `sendmsg`, and by extrapolation needs 0.8 cores for 15,000 requests/s. A thread for the sockets would relieve it, but add two wake-ups to each round; more coordinators have the same effect.
