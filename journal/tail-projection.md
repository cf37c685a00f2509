# A projected screen for the tail

**Problem.** Every query scans the tail. At 768 dimensions and 2,000 writes/s it holds about 15,000 rows, or 12 MB of int8 codes, and each batch of queries reads all
of them. In a profile of four nodes with AVX2 at 800 queries/s on 1M `embedding` rows, the screen took 14.2% of the CPU time, about 820 µs per query. Target 5 allows 1,000 µs
for the whole query. [The filter per chunk](projection-filter.md) never applied there: a chunk has 1,024 rows at that dimension, and a filter needed 2,048.

**Measurement.** The share of 14,336 `embedding` rows whose projection is within the threshold, with a basis from 2,048 other rows. The threshold is that of the 50th neighbor among
2M rows, estimated as the third among 120,000.

| Axes | Variance | Mean share | 90th percentile |
|---|---|---|---|
| 64 | 0.57 | 31% | 68% |
| 96 | 0.66 | 10% | 21% |
| 128 | 0.73 | 3.2% | 7.4% |
| **192** | 0.81 | 0.58% | 1.2% |
| 256 | 0.86 | 0.18% | 0.34% |

| Option | Verdict |
|---|---|
| A filter per chunk, with longer chunks | Each chunk costs a training and a projection of each query. |
| 128 axes, then a row-major copy of the int8 codes | 2.1 MB per batch and 350 KB per query, and a second copy of the codes. Not built. |
| The codec's basis | It needs no training, but its int8 axes are not orthonormal, so the proof needs a new basis anyway. Workers that scan a backlog would need the model too. Not built. |
| Flushes every 2 s | Each rewrites up to six times its rows, and creates files on every shard. Not built. |
| **One projection per tail with a quarter of the axes; survivors get their float64 distance** | Chosen |

A query whose threshold keeps over 1 in 24 rows of a group of 8,192 uses the complete screen for that group. So do all queries under `dot`. The training runs on a
background thread, only on nodes that scan, and again after 500,000 rows. A scan projects at most one full chunk.

**Gain.** In the same setting, on a loaded machine and with one run each, the screen fell from 820 to 240 µs per query, routing included. The projections add 80 µs and the
survivors' distances about 60. The batches had about four queries; larger ones share the reads.

CRC-32C interleaved only inputs of 16 KiB, so the checksum of one row ran at a third of the instruction's throughput. With stripes of 512 and 80 bytes, it fell from 190 to 60 µs per query.
