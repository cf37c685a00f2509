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
