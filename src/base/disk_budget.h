// Divides the last free space of a file system among the kinds of writes, so
// that those which free space still fit when the others are refused. See
// journal/bug-jobs-and-repair-fill-disks.md.

#pragma once

#include <cstdint>
#include <memory>

#include "base/file_system.h"

namespace sivf {

// Each priority leaves more free space than the previous one. The values are
// part of the log's protocol.
enum class DiskPriority : uint8_t {
  kControl = 0,      // Checkpoints, and log entries without rows.
  kDeletion = 1,     // Deletes, bitmaps and import records.
  kReclamation = 2,  // Files that replace more bytes, or a lost local copy.
  kUpsert = 3,
  kGrowth = 4,  // Imports, trainings, merges and further copies of segments.
};

// Returns the free space that a write of `priority` must leave.
uint64_t GetReservedBytes(DiskSpace space, DiskPriority priority);

// Returns true for a `space` without a capacity, which only a failed write
// shows to be full.
bool HasDiskSpace(DiskSpace space, DiskPriority priority,
                  uint64_t byte_count = 0);

// Returns whether only writes of kControl fit.
inline bool IsDiskFull(DiskSpace space) {
  return !HasDiskSpace(space, DiskPriority::kDeletion);
}

// Returns ResourceExhausted unless `byte_count` more bytes of `priority` fit
// into `directory`, or its space is unknown. Blocks.
absl::Status CheckDiskSpace(FileSystem& file_system, const Path& directory,
                            DiskPriority priority, uint64_t byte_count);

// Returns `file`, a new file in `directory`, with CheckDiskSpace before its
// writes. The check includes the writes in progress to all such files.
std::unique_ptr<File> LimitFileGrowth(std::unique_ptr<File> file,
                                      FileSystem& file_system, Path directory,
                                      DiskPriority priority);

}  // namespace sivf
