# The CPU time of `sivf import`

## Problem

In process, training and building segments was 3 to 5 times as fast as Faiss. Through the command line it was 1.3 to 2.5
times, against a target of 2. A profile of all processes showed page faults, page clearing and unmapping spread over every
thread, more than any kernel of ours.

## Steps

CPU seconds of the client and three nodes for 2M `catalog` rows and 2,048 lists, on two cores of a heavily loaded Zen 5 machine.
Each number is one run, and equal runs differed by several seconds.

| Version | Total | Client | Anonymous memory per node right afterwards, MB |
|---|---|---|---|
| Before | 34.1 | 6.0 | 120–210 |
| Before, with jemalloc keeping all buffers, in huge pages | 25.1 | 1.6 | 460–1,090 |
| Encoded sample, huge pages for row buffers, striped CRC | 35.8 | 7.4 | 120–220 |
| Plus keeping buffers below 128 MiB | 22.4 | 2.3 | 170–510 |
| **Plus a thread that releases unused pages** | 22.4 | 2.6 | 120–140 |
| Plus huge pages for all allocations | 20.8 | 1.2 | 170–240 |

- **The allocator was nearly the whole gain.** jemalloc unmaps a freed buffer of 8 MiB at once, and a part of 16 MiB is copied
  several times on its way to the disk. The three changes in the third row, which we expected to matter, vanish in the noise
  of the total. Only the first was timed by itself: [training](kmeans.md#encoding-the-sample-once) saves about 1 s.
- Huge pages for everything were rejected without a trial under load: where first touch runs at 0.3 GB/s, one fault would
  stall the event loop for 7 ms.
- The client's checking pass no longer encodes the parts, and the check for finite components is vectorized. Neither was
  timed by itself.

## Smaller parts

With all processes on one core, page faults were again a quarter of the time, and `madvise` 7%. The calls came from the threads that
free the parts, presumably because jemalloc purges adjacent free buffers at once when they total 128 MiB. One run each:

| Version | Total | Client | User | Page faults | `pwrite` |
|---|---|---|---|---|---|
| Parts of 16 MiB | 38.4, 38.6 | 5.9, 6.4 | 17.7 | 9.9 | 5.7 |
| The same, never purging; the nodes then keep 2 GB | 29.1 | 1.6 | | | |
| The same, huge pages for all allocations | 26.3 | 1.6 | | | |
| **Parts of 2 MiB**, codes read in place, no median per list, and newer routing kernels | 28.6 | 1.3 | 14.3 | 4.6 | 5.7 |

The median was 0.3 s by the profile; the other changes were not timed singly. On 14 saturated cores, where the import ends
sooner, the gain was smaller: 31.1 and 28.7 s became 24.9 and 23.7. After fetched copies began to be
[written in huge pages](one-machine-throughput.md), three further pairs gave 35.0, 30.0 and 26.4 s against 30.3, 27.1 and 24.7.
Parts grow with the import, so one of 16 GiB or more gains nothing from this.

## What remains

The import touches 4.5 GB of new pages: the parts, the builders' rows and two copies. On this virtual machine, the first touch of a
huge page costs about 3 s per GB, so these pages are a third of the total. The user time is flat: copies are 5% of the total, k-means 4%,
and no other function reaches 3%. Direct I/O for the parts would save a gigabyte, but would make each sampled row a disk read, and was not tried.
