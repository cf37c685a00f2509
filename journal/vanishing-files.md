# Files that vanish under a running node

## Problem

After `rm -r` of a running node's files, it served them from its mappings, `/readyz` stayed 200, and it confirmed them for
commits. An operator then wiped the other holder and restarted the first, and half of the rows were gone. Only the hourly
scrub looked at the disk. It would have made things worse: it unmapped a missing segment before fetching it, although the
mapping could be the last copy.

## Detection

| Option | Result |
|---|---|
| inotify | Not built. It needs a second implementation for the simulation, has per-user limits, and misses remote changes on network file systems. |
| List the directory | 14 to 23 ms of CPU for 20,000 names, but blind to truncation and replacement. |
| Compare each file's inode, size and change time | `chmod` or a hard link would unload every segment. |
| **Compare inode, size and modification time** | 47 to 60 ms of CPU for 20,000 files. At 4,096 files per second that is 1% of a core, and a loss is noticed within 5 s. |

The times are three runs of a loop over empty files with cached inodes, on a loaded machine. After one loss the node checks
all files at once.

## Restoring

A removed file's mapping is intact, and models and bitmaps are in memory, so the node writes them again itself and checks
the manifest's checksum. It fetches only a segment that was changed in place. The simulation removes the data directories
of all nodes at once, cuts the power after they are ready, and loses no row.

The manifest does not name files that were confirmed for an open transaction. A loss therefore logs the same entry as a
[restart](restart-fence.md), and the controller has them confirmed again.

The log's files are rewritten as after a failed scrub. A truncated open file needs its own check before each append, because the
append restores its size and leaves a hole.

## What failed

- The log's check first ran in the loop that writes the records. With slow disks it delayed the syncs enough to fail
  `ElectsLeaderWhenSyncsOutlastTheFailureTimeout`. It now runs beside them, on a copy of the expected versions.
- Verifying a replaced import part against its checksum accepted another part of the same size. Each row ends in its own
  CRC, so the file's CRC is [a constant](file-checksums.md). Any change of a part's version now fails the import. A part that is
  swapped while its node is stopped is still not detected.
