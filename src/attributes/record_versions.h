// The attribute records that updates have given to rows, by log index. One
// thread adds versions, while any number read those up to their snapshot.

#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "attributes/row_mask.h"
#include "base/types.h"

namespace sivf {

// The versions of one row.
class RecordVersions {
 public:
  // The memory of a version besides its record.
  static constexpr size_t kOverheadBytes = 80;

  RecordVersions() = default;
  RecordVersions(const RecordVersions&) = delete;
  RecordVersions& operator=(const RecordVersions&) = delete;

  ~RecordVersions() {
    for (const Version* version = latest_.load(); version != nullptr;) {
      delete std::exchange(version, version->previous);
    }
  }

  // Requires that `index` is at least that of the previous version.
  void AddVersion(LogIndex index, std::string record) {
    latest_.store(new Version{index, std::move(record), latest_.load()},
                  std::memory_order_release);
  }

  // Returns the last record up to `index`, or null if there is none.
  const std::string* FindRecord(LogIndex index) const {
    const Version* version = latest_.load(std::memory_order_acquire);
    while (version != nullptr && version->index > index) {
      version = version->previous;
    }
    return version == nullptr ? nullptr : &version->record;
  }

 private:
  struct Version {
    LogIndex index;
    std::string record;
    const Version* previous;
  };

  std::atomic<const Version*> latest_ = nullptr;
};

// The versions of a segment's rows.
class RecordVersionTable {
 public:
  explicit RecordVersionTable(size_t row_count)
      : rows_(row_count), mask_(GetMaskWordCount(row_count)) {}

  // Returns whether it is the row's first version.
  bool AddVersion(size_t row, LogIndex index, std::string record) {
    rows_[row].AddVersion(index, std::move(record));
    const uint64_t bit = uint64_t{1} << (row % kMaskWordRowCount);
    return (mask_[row / kMaskWordRowCount].fetch_or(bit) & bit) == 0;
  }

  const std::string* FindRecord(size_t row, LogIndex index) const {
    return rows_[row].FindRecord(index);
  }

  // Returns a word of the mask of the rows that have a version at any index.
  uint64_t GetMaskWord(size_t word_index) const { return mask_[word_index]; }

 private:
  std::vector<RecordVersions> rows_;
  std::vector<std::atomic<uint64_t>> mask_;
};

// The records that replace those of a segment's columns at one log index.
struct UpdatedRecords {
  const std::string* FindRecord(size_t row) const {
    return table == nullptr ? nullptr : table->FindRecord(row, index);
  }

  std::shared_ptr<const RecordVersionTable> table;  // Null if there is none.
  LogIndex index = 0;
  size_t row_count = 0;
  uint64_t name_mask = 0;  // ComputeNameMask of their patches.
};

}  // namespace sivf
