// Test support: the recorded writes and reads of a simulation, and their check.
//
// Each writer owns kRowsPerWriter IDs and numbers its writes, from 1, in the
// order in which it issues them. It issues an import by creating the job, and
// may write again before the job commits. For each ID, the highest number among
// the writes that have taken effect wins, in whichever order they took effect.

#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/types.h"

namespace sivf {

class SimulatedHistory {
 public:
  static constexpr size_t kWriterCount = 3;
  static constexpr RowId kRowsPerWriter = 12;

  // The number of the write that stored each live row.
  using RowVersions = std::map<RowId, size_t>;
  using RowSet = std::set<std::pair<const RowId, size_t>>;

  // A write takes effect at one instant between its two times. A failed import
  // keeps the default times.
  struct Write {
    size_t version = 0;
    std::vector<RowId> ids;
    bool is_delete = false;
    bool is_import = false;
    MonotonicTime start_time = MonotonicTime::max();
    MonotonicTime end_time = MonotonicTime::max();
  };

  struct Read {
    MonotonicTime start_time;
    MonotonicTime end_time;
    bool is_partial = false;
    // Of a filtered read: the least value of the attribute "version".
    std::optional<int64_t> min_version;
    RowVersions rows;
    // Of a partial read of all lists: the rows of the segments that it names.
    std::optional<RowSet> missing_rows;
  };

  // Returns whether the rows of write number `version` have attributes.
  static bool HasAttributes(size_t version) { return version % 3 != 0; }

  // The result stays valid, and has the writer's next version.
  Write& AddWrite(size_t writer) {
    return writes_[writer].emplace_back(
        Write{.version = writes_[writer].size() + 1});
  }

  const std::deque<Write>& GetWrites(size_t writer) const {
    return writes_[writer];
  }

  void AddRead(Read read) { reads_.push_back(std::move(read)); }

  // Requires equal `rows` from all complete reads of one snapshot.
  void AddSnapshot(LogIndex index, const RowVersions& rows) {
    EXPECT_EQ(snapshots_.emplace(index, rows).first->second, rows)
        << "results differ at snapshot " << index;
  }

  void CheckReads() const {
    for (const Read& read : reads_) {
      for (size_t writer = 0; writer < kWriterCount; ++writer) {
        ASSERT_TRUE(IsExplained(read, writer))
            << "no state of writer " << writer << " explains the read from "
            << read.start_time.time_since_epoch() / 1ms << " to "
            << read.end_time.time_since_epoch() / 1ms << " ms of "
            << testing::PrintToString(read.rows) << ", expected about "
            << testing::PrintToString(
                   ComputeState(writer, read.start_time, /*subset=*/0));
      }
    }
  }

 private:
  static bool IsInProgress(const Write& write, MonotonicTime time) {
    return write.start_time <= time && time <= write.end_time;
  }

  // Returns the writer's rows at `time`. Bit i of `subset` tells whether the
  // i-th write in progress has taken effect.
  RowVersions ComputeState(size_t writer, MonotonicTime time,
                           uint64_t subset) const {
    std::array<size_t, kRowsPerWriter> versions{};
    for (const Write& write : writes_[writer]) {
      const bool has_effect = IsInProgress(write, time)
                                  ? std::exchange(subset, subset / 2) % 2 == 1
                                  : write.end_time < time;
      if (!has_effect) continue;
      for (const RowId id : write.ids) {
        versions[id % kRowsPerWriter] = write.is_delete ? 0 : write.version;
      }
    }
    RowVersions rows;
    for (RowId id = writer * kRowsPerWriter; const size_t version : versions) {
      if (version != 0) rows[id] = version;
      ++id;
    }
    return rows;
  }

  // Returns whether `read` may see `seen` of a writer whose rows are `state`.
  static bool IsConsistent(const Read& read, const RowVersions& seen,
                           RowVersions state) {
    std::erase_if(state, [&](const auto& row) {
      return read.min_version.has_value() &&
             (!HasAttributes(row.second) ||
              std::cmp_less(row.second, *read.min_version));
    });
    if (!read.is_partial) return state == seen;
    return std::ranges::includes(state, seen) &&
           std::ranges::all_of(state, [&](const auto& row) {
             return seen.contains(row.first) || !read.missing_rows ||
                    read.missing_rows->contains(row);
           });
  }

  bool IsExplained(const Read& read, size_t writer) const {
    const RowVersions seen(
        read.rows.lower_bound(writer * kRowsPerWriter),
        read.rows.lower_bound((writer + 1) * kRowsPerWriter));
    const auto is_explained_at = [&](MonotonicTime time) {
      const auto write_count = std::ranges::count_if(
          writes_[writer],
          [&](const Write& write) { return IsInProgress(write, time); });
      for (uint64_t subset = 0; subset >> write_count == 0; ++subset) {
        if (IsConsistent(read, seen, ComputeState(writer, time, subset))) {
          return true;
        }
      }
      return false;
    };
    // Only the start of a write adds possible states.
    return is_explained_at(read.start_time) ||
           std::ranges::any_of(writes_[writer], [&](const Write& write) {
             return read.start_time < write.start_time &&
                    write.start_time <= read.end_time &&
                    is_explained_at(write.start_time);
           });
  }

  std::array<std::deque<Write>, kWriterCount> writes_;
  std::vector<Read> reads_;
  std::map<LogIndex, RowVersions> snapshots_;
};

}  // namespace sivf
