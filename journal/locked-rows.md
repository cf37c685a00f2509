# Locking the float32 rows in memory

## Problem

Five machines of 16 GiB held 30M rows, 6 GiB of float32 rows each. Two minutes after the load they answered only 6,900 of
12,000 queries/s. We had assumed that rows which fit in memory stay there, and had never looked. A profile showed disk
submission in the query threads, and each node took 4,000 major page faults per second with 8 GiB free. These virtual
machines run a kernel thread that reclaims page cache which has been idle for a while. A reranked row is one of millions, so
most pages are idle most of the time. Short runs soon after a load, as all earlier ones were, hide part of this.

## Options

| Option | Outcome |
|---|---|
| Let queries warm the cache | After 20 s of load, still 1,000 faults per second and node, and 12,900 of 16,000 queries/s |
| Read all rows periodically | Not built. It depends on the reclaimer's period, which the engine cannot know. |
| Copy the rows into anonymous memory | Not built. It needs twice the memory until the page cache is evicted, and a restart must read everything again. |
| **`mlock` the mapping** | No major faults; all 16,000 queries/s answered, at p50 31 ms |

A background task locks each loaded segment while a budget lasts. Locking at load time would be simpler, but during a
shuffle the old segments hold the budget when the new ones are opened, and a restart would wait for the disk.

`MADV_HUGEPAGE` before the lock gave little: 2.9 of 6.2 GB were mapped as huge pages, against 2.7 GB before. Pages that are
already cached keep their size.

## Why it is off by default

Locked memory is lost to other processes, several nodes may share a machine, and the usual `RLIMIT_MEMLOCK` is 8 MiB. On a
kernel that evicts only under pressure it gains nothing once the cache is warm. `--max-locked-mib` turns it on.
