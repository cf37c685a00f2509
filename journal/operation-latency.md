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

## Compaction after writes

With 250,000 × 768 rows, the compaction after 64,100 upserts took 6,316 ms against the baseline's 566. We suspected a wait for paced
background work. We repeated the script's import and writes, then polled the job, the tail size and the nodes' CPU time every 50 ms.
All processes shared one core of a saturated machine, at commit `3d63546`. Except for the first current run, the three variants alternated.

| Variant | Rows that the job flushes | Until the tail is empty, s | Drift check and calibration, s | Total, s |
|---|---|---|---|---|
| Baseline | 8,781 | 0.7, 0.5, 0.5 | None | 0.7, 0.6, 0.5 |
| Current | 33,009 | 2.7, 3.0, 6.7, 5.0 | 1.6, 1.9, 1.7, 2.6 | 4.3, 4.9, 8.4, 7.6 |
| Current; the client first waits for the background flush | 8,781 | 5.2, 6.9, 6.9 | 3.1, 1.8, 2.0 | 8.3, 8.8, 8.9 |

The guess was wrong: the nodes used 87 to 90% of the core during the job, and no shuffle ran. The job does more work:

- The upserts replace about a fifth of the rows, so the job checks for drift and calibrates. The baseline compared only the row count
  and the models. The calibration is needed: it raised `nprobe` from 12–14 to 15–16 in all four runs. It is not specific to the
  dimension: with 250,000 × 128 rows and an empty tail, the job took 2.5 and 2.9 s. With 2M rows, the upserts stay below its threshold of 5%.
- The baseline had finished a background flush of 24,228 rows before the job. Now that flush is paced and also rewrites 17,395 rows of
  small segments, so it is still running. The job aborts it and flushes its rows again. A worker checks for cancellation
  before it writes a segment, so aborted builds may compete with the job's; that was not timed separately.

Waiting for the background flush instead of aborting it was slower in all three pairs, so nothing was changed.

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

From a constant 15 MB per process, we extrapolated that 5M copies per node would meet the target of 48 bytes, and 6.7M would have 47.3.
A measurement with 10M rows on 3 nodes refuted that. The rows were imported 1M at a time, since one shuffle of all rows doubles the disk space.

| Restart | Segments | Bytes per copy after 20 s | After 10,000 searches | 20 s later |
|---|---|---|---|---|
| First, during background merges | 45, falling to 36 | 65.87 | 51.18 | 50.45 |
| Second | 36 | 48.95 | 49.45 | 49.17 |
| Third | 36 | 48.85 | 49.51 | 49.17 |

The additional 10 MB per node were not profiled. Each import adds a segment to every list until they are merged, so per-segment overhead is a
candidate; a fully compacted collection of this size was not measured.
