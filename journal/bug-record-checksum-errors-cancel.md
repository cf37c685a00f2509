# Two flipped bits passed a record's checksum

**Found by** an independent model-run test of the core (`two_flipped_bits_pass_record_checksum.py`).

**Symptom.** With the same bit flipped in components 0 and 3 of one copy, gets and exact searches returned the corrupt vector, and a full
compaction wrote it to both holders.

**Cause.** The checksum combined eight interleaved CRC streams by another CRC, at the same shifts as within a stream. Many components
therefore had equal weights, and equal errors in them cancelled. Seeding the checksum changed nothing about that.

**Fix.** A seeded file, a format that no release has written yet, has a plain CRC-32C of the row. For a file of an earlier release, a node computes
that CRC for each row on opening, verifies the whole file afterwards, and keeps the values in memory. So those files need no rewrite.

**Rejected.** Mixing the streams nonlinearly keeps the speed, but replaces the guarantees of a CRC by an argument. Verifying a merge's
inputs would have left the wrong reads.

**Test.** `RecordIntegrityTest.DetectsTheSameFlippedBitInAnyTwoComponents`.

**Cost.** The checksum no longer shares a pass with the distance. A segment of an earlier release takes 4 more resident bytes per row,
has two checksums computed per row, and is read twice when a node starts, until it is merged or retrained. The times were not measured.
