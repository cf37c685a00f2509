# Reading rows that are outside the page cache

## Problem

A query reads 100 to 170 rows in about two batches per worker. Where the rows exceed the memory, those reads cost several times the scan. A query thread requested
a batch with `madvise`, and then slept in page faults: it was idle for 37 to 45% of the time, while other queries waited.

## Options

A small program read batches of 32 random records of 1,548 bytes from a file of 1 GB, on a virtual disk under Linux 7.3. Microseconds per row, as the range of three runs:

| Method | Uncached, CPU | Uncached, elapsed | Cached |
|---|---|---|---|
| Page faults only | 20–24 | 52–71 | 0.3 |
| `madvise(MADV_WILLNEED)` per row, then the mapping | 5.7–6.6 | 12–14 | 0.8–0.9 |
| One `process_madvise` per batch | 6.3–6.5 | 13–14 | 0.6–0.9 |
| io_uring, buffered | 5.8–6.0 | 14–16 | 1.5–1.8 |
| io_uring, `O_DIRECT` | 3.0–3.1 | 13 | 12–13, since nothing is cached |

The design had assumed that io_uring would be cheaper. It is not: the time goes into the page cache and the block layer, not into system calls. It would
also cost a descriptor per segment, a new dependency, a fallback, and five times as much for a cached row. `O_DIRECT` halves the CPU time, but needs a row cache of our own; that is the next step
if a disk-bound cluster is limited by CPU time.

What remained was the idle time. There were two ways to use it:

- **Suspend the scan** as a coroutine. Its scratch memory would then belong to each request instead of each thread, and without a completion event it could only rejoin the end of the queue. Not built.
- **Let another thread run.** `ThreadPool::BlockingScope` lowers the pool's count of running closures while a thread waits, and starts a spare thread on demand, up to four per unit of concurrency.
  The scan stays synchronous, a query resumes as soon as its rows arrive, and a node with cached rows never starts a spare thread. The simulation needs no change, because no result or event depends on it.

A slow batch may also have been preempted, and extra threads would then make that worse. So slowness only makes the next batch ask `mincore` for each row. Only uncached rows are
requested, and only they release the thread. That also ended the 16 batches of needless `madvise` calls after a preemption.

## Result

`segment_benchmark DIRECTORY 100000 768 316 2 30 lists --benchmark_filter=Uncached`, pinned to one core of a loaded machine. The rows are evicted before every 100 queries. Queries per second in three alternating runs:

| | 1 | 2 | 3 |
|---|---|---|---|
| The thread waits | 763 | 781 | 834 |
| Spare threads | 1,048 | 1,156 | 1,076 |

The rate with a steady tenth of the rows cached was not measured. `sivf_search_read_rows_total` counts the rows that queries read.
