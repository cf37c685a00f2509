# Checksums did not identify their file

**Found by** an independent model-run test of storage (`stale_block_of_another_segment_is_served.py`), and by the review in
[vanishing-files.md](vanishing-files.md) (`k02_swapped_import_part_is_published.py`, `k02_swapped_segment_is_served.py`).

**Symptom.** A block with the bytes of a deleted segment returned deleted rows in complete results. An import published the rows of
another part of equal size. A restarted node served a segment's predecessor until it had verified the whole file.

**Cause.** A row's checksum covered its position, ID and vector, and nothing of its file. The records of all segments begin at one offset.
The checksum of a whole part was a constant for a given size, because each row ends in its own CRC.

**Fix.** The low 32 bits of the file's nonce, which the manifest has, seed the checksums of a segment's records and trailer, and of a part's rows.
The trailer matters because it holds the checksums of the other sections. A file says whether it is seeded. One that is not,
which includes an old file under a new one's name, is compared with the manifest's whole-file checksum before it is served. Its rows are
then checked against resident checksums; see [bug-record-checksum-errors-cancel.md](bug-record-checksum-errors-cancel.md). A first version compared only
their IDs, which missed a stale vector of the same ID and position.

**Remaining.** Two parts of equal size that were both uploaded before the
upgrade ended, and are swapped while their node is down, cannot be told apart: nothing that was stored distinguishes them.

**Tests.** `RecordIntegrityTest`, `FileIdentityTest.NeverServesAPredecessorUnderASegmentsName` and `ReadsNoRowOfAnotherPartUnderAPartsName`.

**Cost.** Segment feature bit 1 and part versions 3 and 4, written once all nodes have state version 2. After a restart, a node reads a
segment of an earlier release whole before it serves it. The time was not measured.
