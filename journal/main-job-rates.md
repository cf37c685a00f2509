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
| `catalog`, 15 s | `b5c54c8` | 405, 305, 414 | 1,447, 1,547, 1,453 | 9.4, 7.5, 9.6 | 40 | 0.968 | 116, 293, 152 |
| | `024cbde` | 455, 477, 472 | 1,134, 1,160, 1,157 | 8.3, 8.9, 8.7 | 45 | 0.972 | 177, 154, 84 |

In `6b5f762`, a class of searches had further effort levels and no [cutoff](list-cutoff.md) until it was audited, which those runs did not await.

**The limit.** The targets allow 1,000 and 300 µs per query with no idle core, so no scheduling reaches them; [seven variants](priority-steps.md) are measured. A profile of
1M × 768 with AVX2 is flat: the scan of row codes takes 16% of the CPU time, and no other function more than 5%.
