# Loading searched rows into the page cache

## Problem

On 400 workers, [40% of the stored rows came from the disk](time-on-400-workers.md) although the files fit in memory, and the kernel took at least 24% of the query
threads' time. The machines' kernel evicts idle page cache. An evicted row returns as a page of 4 KiB, which is read about once in 20 s, and so is evicted again.
[Locking](locked-rows.md) prevents that, but needs a raised limit and takes the memory from others. Any node has the same misses after a reboot, until queries have read each page singly.

A test program repeated a worker's requests on one core: one query, 5 lists of 17,000 `embedding` rows of 768 components, 30 rows read, the L2 cache evicted in between.
The machine was a Zen 4 virtual machine under Linux 7.3 with ext4, at a load of 30 to 70.

| The rows are | CPU µs per request |
|---|---|
| Cached as huge pages | 343, 375 |
| Cached as small pages | 341, 348 |
| Uncached: 33 pages read per request | 879, 903, 920 |

So a miss costs about 18 µs of CPU time, of which the notification of the virtual disk is the largest part. **Wrong guess:** that the TLB misses of small pages matter. They do not, at 30 rows.

## Options

The time is for 186 MiB, of which 6% were cached as small pages.

| Option | CPU ms | Outcome |
|---|---|---|
| `MADV_HUGEPAGE` on the queries' mapping | | Not built. A query would wait for 2 MiB per miss, also when the rows exceed the memory. |
| A row cache in anonymous memory | | Not built. The kernel could not take it back, so it would need a share of the memory budget. |
| `MADV_COLLAPSE` | 645 | Huge pages, but by copying, and only on recent kernels |
| `MADV_PAGEOUT`, then a fault in a second mapping with `MADV_HUGEPAGE` | 53 | No huge page was mapped, presumably since unmapped small pages remained |
| **`MADV_DONTNEED` and `POSIX_FADV_DONTNEED`, then that fault** | **20** | Huge pages. It needs a descriptor, so the file is opened again by its path. |

`PageCacheLoader` does that on one thread per process, for the segments that were scanned in the last 10 minutes. A worker at full load reads each huge page about 25 times per second,
so none is idle. A pass every 2 s also touches each of them, and reloads what was evicted. With nothing to load, `mincore` takes 0.07 ms of it per 186 MiB.

It is not a task of the worker's event loop, because the memory belongs to the process and not to a collection, and because no simulation has a page cache.

## When the rows exceed the memory

The loader uses only memory that is free, apart from a sixteenth, so it displaces nothing. If the segments in use exceed the memory of the machine or cgroup, it loads nothing:
a huge page is active if any of its 1,350 rows is, so it would crowd out the small pages of frequently read rows. Nodes that share a machine do not know of each other's segments,
and stop when no memory is free.

## Result

From an empty page cache, 4,000 requests in about 5 s, in three alternating runs: 920, 879 and 903 µs each before, and 794, 798 and 840 with the loader, whose first pass starts after 2 s.
In another run, the following three rounds of those requests took 411, 368 and 413 µs, and read nothing from the disk. Without the loader, only repeated queries get there.

The development machine evicted no mapped page in 7 minutes, so it cannot show how well the touches prevent evictions.

On 40 machines with two workers and 3M stored rows each, at 1,200 searches per second, a machine had 1,255 disk reads per second before. With the loader, among other changes, it had 13 in the first trial
of 25 s, in which the loader took 0.02 cores, and none in the next three. The kernel's share of the query threads fell from 24 and 31% to 11 and 12% on two machines, although these threads now also ran the event loop.

## Rows that exceed the memory still cost 13 µs each

Batches of 30 uncached records of 1,548 bytes, as CPU µs per record in three runs. The thread slept between the batches.

| Method | µs |
|---|---|
| **`mincore` and `madvise` per row, then the mapping** | 13.5, 12.9, 13.3 |
| Without `mincore` | 11.3, 12.7, 12.8 |
| One `process_madvise` | 10.8, 11.7, 11.5 |
| io_uring, buffered | 9.4, 9.1, 9.2 |
| io_uring, `O_DIRECT` | 5.1, 3.9, 5.7 |

As in [the earlier measurement](disk-reads.md), only direct reads gain a factor, and they need descriptors and a row cache for skewed traffic. With 3B rows on 400 workers, they would save about 8 µs for each of several hundred rows per query. They were not built.
