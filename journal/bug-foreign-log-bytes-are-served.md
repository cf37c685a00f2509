# A block of another collection's log was served

**Finder.** A model-run test of disk faults.

**Symptom.** On one stopped node, a 4 KiB block of a log file, or the checkpoint, received the bytes of another collection's. The node became ready and returned foreign rows. If it built the next flush, all nodes did.

**Cause.** A frame's checksums covered its offset, but neither its collection nor its file.

**Fix.** In format version 2, each record has a tag of its collection and file number, and the checkpoint's header has the collection ID. Both are inside the checksummed body. A frame of another file counts as invalid bytes, at a start and in a scrub.

Seeding the checksums, as for segments, was rejected. A reader could not tell a seeded frame from a corrupt one, so an earlier release would take a whole file for a torn write instead of refusing its version.
The two numbers themselves took 11 bytes per record, which exceeded the bound of a test on a replaced replica's files. The tag takes 5.

Files of version 1 name no owner, so three rules protect them. None of their frames is valid after one of version 2. No entry of such a file is merged after corrupt bytes.
And the committed configurations of the checkpoint and of all records must have one lineage; otherwise the files go to the quarantine. The last rule also detects a clone's blocks in version 2.

**Cost.** 5 bytes per sync. A corrupt frame in a file of version 1 loses the rest of that file, even if the checkpoint covers the frame; the replica fetches it again.

**What remains.** A frame of version 1 from a leader before release 0.3.0 has no lineage, and is accepted if no corrupt byte precedes it in its file.

**Test.** `ForeignLogBytesTest`. `RefusesUnknownFormatVersion` now uses version 3.
