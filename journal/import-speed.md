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

## What remains

Writing the parts and two copies to the page cache is 15% of the profile, page faults 12%, calibration 10%, and socket calls
and their copies 8%. Faiss does none of these, except for the page faults of one copy.
