#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "log/configuration.h"

namespace sivf::replication {

using SharedEntry = std::shared_ptr<const proto::LogEntry>;

// The memory that an entry is charged for, apart from its payload.
inline constexpr size_t kEntryOverheadBytes = 128;

inline size_t GetEntryByteCount(const std::string& payload) {
  return payload.size() + kEntryOverheadBytes;
}

// Consecutive entries that any thread may read.
struct EntryRange {
  proto::LogBatch ToProto() const;

  Position previous;
  std::vector<SharedEntry> entries;
  size_t byte_count = 0;
};

// The entries that a node holds in memory: those after a base position.
class EntryLog {
 public:
  // `configuration` is the last one up to `base`.
  EntryLog(Position base, Configuration configuration);

  Position GetBase() const { return base_; }
  LogIndex GetLastIndex() const { return base_.index + slots_.size(); }
  Position GetLast() const { return GetPositionAt(GetLastIndex()); }

  // These require that `index` is in [base index, last index].
  Position GetPositionAt(LogIndex index) const;
  const Configuration& GetConfigurationAt(LogIndex index) const;
  size_t GetByteCountAfter(LogIndex index) const;

  // Requires that `index` is in (base index, last index].
  const SharedEntry& GetEntry(LogIndex index) const;

  // Returns whether `position` is the base or that of an entry.
  bool Contains(Position position) const;

  // Returns the entries in (`after_index`, `last_index`] that fit in
  // `max_byte_count`, but at least one if the interval is not empty.
  EntryRange GetRange(LogIndex after_index, LogIndex last_index,
                      size_t max_byte_count) const;

  void Append(proto::LogEntry entry);

  // Adds the entries of `batch`, replacing a conflicting suffix. Presumes that
  // the entries up to `trusted_index`, which is at least the base index, are
  // equal. Returns the last index that kept its entry, or nullopt without a
  // change if the log does not contain the batch's previous position.
  std::optional<LogIndex> Merge(proto::LogBatch batch, LogIndex trusted_index);

  // Requires that `index` is in [base index, last index].
  void TruncateAfter(LogIndex index);

  // Removes entries up to `max_index` from the front while the log holds more
  // than `max_byte_count`.
  void Trim(LogIndex max_index, size_t max_byte_count);

 private:
  struct Slot {
    SharedEntry entry;
    uint64_t end_offset;  // The cumulative byte count, including `entry`.
  };

  uint64_t GetEndOffset(LogIndex index) const;

  Position base_;
  uint64_t base_offset_ = 0;
  std::deque<Slot> slots_;
  // By ascending index. Only the first is at or below the base.
  std::deque<Configuration> configurations_;
};

}  // namespace sivf::replication
