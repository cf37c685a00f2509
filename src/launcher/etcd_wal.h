#pragma once

#include <compare>
#include <cstdint>
#include <optional>

#include "base/file_system.h"

namespace sivf {

// The position of a Raft log entry, ordered as in a Raft election.
struct RaftPosition {
  auto operator<=>(const RaftPosition&) const = default;

  uint64_t term = 0;
  uint64_t index = 0;
};

// Returns the position of the last entry before the first damaged record in the
// write-ahead log of the etcd member with `data_directory`, or nullopt if no
// leader wrote such an entry.
std::optional<RaftPosition> ReadLastEtcdPosition(FileSystem& file_system,
                                                 const Path& data_directory);

// Returns whether that log exists or may exist, but its start cannot be read.
bool IsEtcdLogUnreadable(FileSystem& file_system, const Path& data_directory);

// Returns the highest term in that log, which every election raises, or 0.
uint64_t ReadEtcdTerm(FileSystem& file_system, const Path& data_directory);

// Marks the entries up to the last position as committed in the log of a
// stopped member. --force-new-cluster discards the entries above the stored
// commit index, which lags behind the acknowledgments.
absl::Status CommitWholeEtcdLog(FileSystem& file_system,
                                const Path& data_directory);

// Truncates the zeros that etcd has preallocated in the log of a stopped
// member.
absl::Status ReleaseEtcdLogSpace(FileSystem& file_system,
                                 const Path& member_directory);

}  // namespace sivf
