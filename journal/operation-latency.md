# Latency of the other operations

`bench/time_operations.py` was first run on 1M rows of dimension 128, with 3 nodes of 2 threads, at a load average of 90.
The later figures had 4 threads per node, so up to half of each gain is due to them.

| Finding | Cause | Change | After |
|---|---|---|---|
| A batch of 200 exact searches took 3.6–4.6 s | The worker cut its steps by the rank of a list, so under 16 queries reached a list together and the int8 screen never ran | Exact searches visit lists by ID, 64 queries per step | 0.43 s |
| A get of one row took 12–30 ms | It followed the exact batch, whose scans were still running after the answer, presumably for a hedge | None; the script times gets first | 1–4 ms |
| Searches took 330–460 ms after a restart with a cold page cache | One 4 KiB fault per reranked row | Read the files after the restart | 2–9 ms |
| A single exact search takes 44 ms per million rows | It reads every float32 row, at 12 GB/s | None | |

A separate task first prefetched the rows after a restart. It was removed when the verification of whole files after a
restart began to read the same bytes.

Through `sivf import`, a row costs about twice the CPU time that it costs in process. The command also uploads, checksums
and stores two copies, and calibrates. In one profile, page faults and page clearing were about a fifth of the nodes' time.

Faiss 1.16.1 bundles OpenBLAS 0.3.15, which does not recognize Zen 5 and selects its Barcelona kernels. Routing then takes
976–1,166 µs instead of 253–354 µs with the SkylakeX kernels, which would have inflated our ratio fourfold.
`OPENBLAS_VERBOSE=2` prints the selection.

## Get and upsert of 10,000 rows

A get of 10,000 rows took 0.23 s at dimension 128 and 0.9 s at 768, mostly to format the components as decimal numbers. With
`vector_encoding: "base64"` it takes 72 and 184 ms. A list-range segment may hold any ID, so each ID cost one binary search per
segment; a worker now scans a segment's IDs once it has over one requested ID per 128 rows. That was not timed by itself.

An upsert of 10,000 rows takes 88 ms at dimension 128. Page faults are 29% of its profile, writing the log 13% and base64
decoding 4%, so it was left alone.

## Apparent regressions against the baseline

Three alternating runs with 2M × 128 rows and all nodes on one core:

| Finding | Cause | Change | Before, ms | After |
|---|---|---|---|---|
| A get of 100 rows took twice as long | One binary search per ID and list-range segment, with two cache misses per step | 32 searches advance together | 5.1, 6.9, 7.0 | 3.9, 5.9, 5.5 |
| A restart took 6 times as long | The script waited for `sivf up`, which waits for the verification of all files | It polls with a search over all lists | 1,800–2,000 | 540–730 |
| The first answer after a cold restart | Verification competed with the loads, which also copied the codes twice | Loads go first and read in place | 726, 540, 668 | 518, 469, 529 |

The last change delays readiness by up to 0.3 s. A search with k = 10,000 at 768 dimensions was not slower than the baseline's on one
core, and was left alone. Half of an upsert of 10,000 rows is page faults for its copies. One copy per node was removed, without a
timing of its own.

## Resident memory

Idle nodes had about 50 MB besides their codes. We expected buffers in the arenas of the disk threads; jemalloc's heap profile showed:

| Memory | Size | Change |
|---|---|---|
| One retained manifest per import part, each with all earlier parts. The log's replay creates them again after a restart. | 23 MB for 500 parts | The snapshots of an upload share one manifest |
| Scan scratch, sized by the widest search so far | 15 MB per query thread | Renewed every 1,024 calls |
| Recent log entries, for nodes that return from a pause | 42 MB after writes | None |
| Tail and change history at 2,000 writes/s | 25 MB | None |

The script also measured after 5 s, although freed pages are returned within 20 s. With 3M copies per node, the old version had 60.5
bytes per copy after 5 s and 52.1 after 25 s; the new one has 55.3 and 49.8. Under load, the changes are barely visible: nodes with 30 MB of
codes had 113 to 218 MB before, and 103 to 212 MB after.
