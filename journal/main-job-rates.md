# The sustained rate on one machine, against `b5c54c8`

**Problem.** The targets are 1,000 queries/s per core on `embedding`, 3M × 768, and 3,300 on `catalog`, 10M × 128. Both are missed.

**Method.** A virtual machine with 32 EPYC cores, AVX2 and no other load. The nodes, pinning, linger and writes are those of `scripts/benchmark --mix uniform`, with two
differences that save time. Each commit's cluster is loaded once, and each run starts a copy of it and calls `sivf bench --skip-load`. And a rate is confirmed for 10 or 15 s
instead of 45, which spans about one flush, so the script's own figures may be lower. The commits alternate. No answer was wrong.

"Stolen" is the time that the virtual cores waited for the host during a run of 70 to 160 s.

| Data, confirmation | Commit | Queries/s per core | CPU per query, µs | Busy cores of 16 | `nprobe` | Recall | Stolen, s |
|---|---|---|---|---|---|---|---|
| `embedding`, 10 s | `b5c54c8` | 74, 84, 91 | 6,847, 6,230, 5,620 | 8.0, 8.4, 8.1 | 123 | 0.964 | 104, 35, 1 |
| | `6b5f762` | 133, 167, 156 | 3,796, 3,468, 3,620 | 8.1, 9.2, 9.0 | 255 | 0.974 | 47, 2, 18 |
| `embedding`, 10 s | `b5c54c8` | 107, 86, 115 | 6,188, 6,267, 5,806 | 10.6, 8.6, 10.6 | 117 | 0.961 | under 1 |
| | **`786cb2a`** | **226, 298, 225** | 2,424, 2,240, 2,860 | 8.7, 10.7, 10.3 | 188 | 0.964 | under 1 |
| `catalog`, 15 s | `b5c54c8` | 405, 305, 414 | 1,447, 1,547, 1,453 | 9.4, 7.5, 9.6 | 40 | 0.968 | 116, 293, 152 |
| | `024cbde` | 455, 477, 472 | 1,134, 1,160, 1,157 | 8.3, 8.9, 8.7 | 45 | 0.972 | 177, 154, 84 |

The recall is that of the truth queries. For `786cb2a`, the estimate from only 10 exact and 500 wide searches per run was 0.957, 0.963 and 0.951.
In `6b5f762`, a class of searches had further effort levels and no [cutoff](list-cutoff.md) until it was audited, which those runs did not await.

**Idle cores remain.** `786cb2a` passed trials of 3 s at 4,555 to 6,037 queries/s, but sustained 3,600 to 4,771, with a third of the cores idle on average.
Flushes and merges are the probable cause of the difference; no timeline of one failed trial confirms it.

**The limit.** The targets allow 1,000 and 300 µs per query with no idle core, so no scheduling reaches them; [seven variants](priority-steps.md) are measured. A profile of
1M × 768 with AVX2 is flat: the scan of row codes takes 16% of the CPU time, and no other function more than 5%.
