# Leases on the snapshots of long reads

## Problem

A worker retained a replaced snapshot for 5 s. Beside writes, a search that began a round later than that was refused and started again, possibly until it
timed out. `LongReadTest` shows the restart when the renewals are disabled.

## Options

| Option | Why not, or why |
|---|---|
| Retain every snapshot for the longest timeout, 60 s | Every node would hold twelve times the replaced tails and files, also without a long read. |
| A read extends the retention at the workers that it asks | A worker that the next round needs for the first time, or that finished its round early, has lost the snapshot. |
| The first request pins the snapshot until the deadline | A paused coordinator would block cleanup for a minute. |
| **The coordinator renews a lease at all holders, once per second** | Reads under a second send nothing, and those with a timeout of at most 2.5 s are not even registered. |

## Memory

Snapshots share their tail's chunks, so charging each lease for its whole tail would refuse a few concurrent reads of one large tail. Each is charged only for
the chunks that the next one lacks. The oldest lease always stays, because dropping it would starve the longest read.

## Measurement

One run each of `bench/measure_overload.py long-batch`, whose 1,024 queries with `k` = 10,000 widen from one list. Both clusters ran at once on one core, with two writes per second.

| | Result | Restarts |
|---|---|---|
| Before | 504 after 60 s | 62 |
| With leases | 200 after 41 s | 0 |

Only a round that *begins* after 5 s restarts, so two other batches, of 16 and 35 s, succeeded without leases. One that took 63 s without writes timed out with leases too.
