# The scrub read the page cache

**Found by** the review in [log-scrubbing.md](log-scrubbing.md), and reproduced by `k08_scrub_reads_the_page_cache.py`.

**Symptom.** A bit flipped in the device below a cached segment. 15 scrubs missed it, and after a reboot and the loss of the other disk, no intact copy was left.

**Cause.** The scrubs of segments and logs used ordinary reads.

**Fix.** They read with `O_DIRECT`, where the file system has it. A worker's file is read both ways, since searches and copies use the cache. If only the medium
is damaged, the segment stays served and is written again from its mapping, so no other holder is needed. The check before a
repair had to read the medium too, or it would have found the file intact and kept it.

**Tests.** `FileIdentityTest.ScrubRepairsTheMediumFromThePageCache`, `ReplicatedLogTest.ScrubRepairsFilesThatOnlyThePageCacheHasIntact`,
`FileSystemTest.UncachedReadsNeedNoAlignment`.

**Cost.** Both reads share the limit of 32 MiB/s, so one pass over a worker's files takes twice as long, and always reads the disk.
