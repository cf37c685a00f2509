# Segment format

**Problem.** One format must serve 270 rows per list (500,000 rows, 2,048 lists), 7.6 rows per list (65,536 lists) and
thousands of 1,000-row segments, within 48 resident bytes per 128-d row, and never serve a corrupt row. The choices
below were made by arithmetic; only the figures under "Measured" are timings.

| Question | Options | Choice |
|---|---|---|
| Short lists | Padding each list to 16 rows more than doubles the codes at 7.6 rows per list. Blocks that straddle lists waste nothing, but such a list touches about 7 cache lines. A last block with a shorter stride touches about 3.4. | The shorter stride. Loads are unaligned, and a list begins at `position * 20` bytes. |
| List directory | Dense offsets for 65,536 lists take 256 bytes per row of a 1,000-row segment. A sorted array needs a binary search per list and segment. A bitmap with ranks takes 16 KiB and two dependent loads. | Bitmap with ranks. |
| Row checksum | One CRC stream over 512 bytes is 64 dependent instructions, about 190 cycles. Four streams need about 60. | Four streams, seeded with the position, so a zeroed or misplaced record fails too. |
| Row ID | A separate array costs a reranked row one more cache and TLB miss. | Stored twice: in the record for scans, and in an array for lookups. `GetVector` compares them. |
| Section table | At the start, the writer would have to seek back and could not compute the file's checksum as it goes. | At the end. Truncation then fails the trailer's checksum. |
| Copied fingerprint | Reassigning 32 rows notices two swapped centroids out of 2,048 about 3% of the time, and a changed bit almost never. | The sample, and also a checksum of the centroids that encoded the rows. |
| Tiny segments | A shared arena needs a free list and fragments as segments are merged. | Huge pages from 2 MiB of codes (45,000 rows); ordinary allocation below. |

Opening computes checksums with `ReadAt`. The first version read the mapping, which is advised as random and so would
load an uncached section one page at a time. Record writes end at multiples of 2 MiB, because the page cache maps a
2 MiB folio with one TLB entry; with unaligned 8 MiB writes, `FilePmdMapped` showed 4.0 GB of 5.4 GB.

## Row IDs

The row IDs and their index (12 bytes) were mapped at first and verified only on opening, so corruption after that made
lookups omit rows. Copying them into memory fixed that at 56 resident bytes per row, against a target of 48.

They are now mapped again. Opening reads both sections anyway, and keeps a CRC of each 256-byte block: 0.19 bytes per
row, with no change of format. A binary search would verify about 40 blocks, so it runs unverified, and then verifies
the one or two entries between which it ended. Those prove the result, whatever it read before. With the sub-list
centroids, a 128-d row takes **46.2 bytes**: 20 of code, 24 of refinement, 2.0 of centroids and 0.2 of checksums.

With [projected codes](projected-codes.md) it takes **45.2**: 12 of row code, 32 of refinement, 1.0 of centroid codes and
0.2 of checksums. Two full bits of refinement would need 49.2, and would straddle cache lines. The directory has 24 bytes
per list, so that one cache miss finds a run's codes and calibration; a hash map held those before.

## Measured

Before [sub-lists](sub-lists.md): `segment_benchmark` on 10M × 128 in 2,048 lists and 20 segments, one core of a shared Zen 5 virtual machine, ext4, no sync.

| Operation | Three runs |
|---|---|
| Write, with assignment to 2,048 lists | 378,000, 391,000 and 462,000 rows/s |
| Write, lists given | 722,000, 1,036,000 and 1,394,000 rows/s |
| Open, cached file, before the IDs were copied | 76 million rows/s in each |

Earlier runs of the write with assignment gave 210,000 to 342,000 rows/s. The kernel's clearing of new pages was 17% of
one profile, and first touches are slow on this machine. Opening an uncached file was not measured.
