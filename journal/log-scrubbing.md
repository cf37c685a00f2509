# Scrubbing the log's files

## Problem

A replica read its files only at the start. The log tolerates one damaged disk at a time, but damage that nobody notices accumulates, and a power loss then finds it on two replicas.

## Repair

| Option | Verdict |
|---|---|
| Restart the replica, so that it recovers from the leader | Takes it out of the quorum, and fails if two are corrupt. |
| Rewrite the corrupt record | Its entries may be trimmed from memory. |
| **Start a new log file, write a checkpoint, remove the older files** | Chosen. Memory has the whole state, and all three steps existed. |

Log files are verified by the task that writes them, one per idle moment, so that no removal races with the read. The checkpoint, up to 1.5 GB, is verified beside the writes in chunks of 1 MiB. Each file's synced length is remembered, because corruption of the last record looks like a torn write otherwise.

`ScrubRepairsEveryFileOfAllReplicas` corrupts the files of all three replicas, waits, cuts the power of all and reads. The log's fault simulation scrubs every second.

Reads go through the page cache, so corruption of the medium is found only after the pages are evicted.

## The node_id file

It held only the ID, so a flipped bit looked like another node's directory and stopped the node for good. It now has a checksum, and a corrupt one is rewritten. That is safe because it only guards against a mistyped option: a restarted node trusts none of its files.

## Wall clock

A search of the sources for `system_clock`, `gettimeofday`, `absl::Now`, `CLOCK_REALTIME`, `time()` and file times finds nothing; only spdlog's line prefix reads the wall clock. This was not tested by stepping a clock.
