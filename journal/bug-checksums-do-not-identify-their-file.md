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

A first version also withheld the seed of parts until all nodes were upgraded, so swapped parts were still published during an upgrade. Only the node that
wrote a part reads its file, so parts now always have a seed (`test_swapped_part_fails_its_import_beside_the_previous_release`).

**Remaining.** Two parts of equal size that an earlier release wrote, and that are swapped while their node is down, cannot be told apart: nothing that
was stored distinguishes them.

**Tests.** `RecordIntegrityTest`, `FileIdentityTest.NeverServesAPredecessorUnderASegmentsName` and `ReadsNoRowOfAnotherPartUnderAPartsName`.

**Cost.** Part versions 3 and 4, and segment feature bit 1, which is written once all nodes have state version 2. After a restart, a node reads a
segment of an earlier release whole before it serves it. The time was not measured.
