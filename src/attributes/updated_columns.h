// The values that unfolded updates have given to a segment's rows, by field.
// They refer to the patches instead of copying them, so the memory is a bit per
// row for an update by filter, and a constant per value of an update by ID.
//
// A *field patch* is a patch (see attributes/patch.h) of one attribute.

#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "attributes/columns.h"
#include "attributes/record_matcher.h"
#include "attributes/row_mask.h"
#include "base/types.h"

namespace sivf {

// The updates by ID of one field. One thread adds versions, while any number
// read those up to their snapshot.
class ValueVersionTable {
 public:
  struct Version {
    LogIndex index;
    std::string_view field_patch;
    const Version* previous;
    // Only for a long array: the offsets of its elements in `field_patch`, by
    // ascending key. Each comparison would otherwise read all of them.
    const std::vector<uint16_t>* element_offsets;
  };

  explicit ValueVersionTable(size_t row_count)
      : pages_(GetMaskWordCount(row_count)) {}

  // `owner` keeps `field_patch` valid. Returns whether it is the row's first
  // version.
  bool AddVersion(size_t row, LogIndex index, std::string_view field_patch,
                  const std::shared_ptr<const void>& owner);

  // Returns the last version up to `index`, or null if there is none.
  const Version* FindVersion(size_t row, LogIndex index) const;

  // Returns a word of the mask of the rows that have a version at any index.
  uint64_t GetMaskWord(size_t word_index) const;

 private:
  // The rows of one mask word.
  struct Page {
    std::atomic<uint64_t> mask = 0;
    std::array<std::atomic<const Version*>, kMaskWordRowCount> versions = {};
  };

  std::vector<std::atomic<Page*>> pages_;  // Null until a row has a version.
  // These four only own memory, and no reader accesses them.
  std::deque<Page> allocated_pages_;
  std::deque<Version> allocated_versions_;
  std::deque<std::vector<uint16_t>> allocated_offsets_;
  std::vector<std::shared_ptr<const void>> patch_owners_;
};

struct UpdatedColumn {
  // An update by filter.
  struct Assignment {
    LogIndex index = 0;
    std::string_view field_patch;
    std::shared_ptr<const void> patch_owner;
    std::shared_ptr<const std::vector<uint64_t>> row_mask;
  };

  // Returns the row's last assignment after `index`, or null.
  const Assignment* FindAssignmentAfter(size_t row, LogIndex index) const;

  // Returns the row's last field patch up to `index`, or an empty one.
  std::string_view FindFieldPatch(size_t row, LogIndex index) const;

  // Returns a word of the mask of the rows that may have a field patch.
  uint64_t GetMaskWord(size_t word_index) const;

  std::string name;
  std::vector<Assignment> assignments;          // In log order.
  std::shared_ptr<ValueVersionTable> versions;  // Null if there is none.
};

// The updates of a segment up to one log index. Cheap to copy. Const methods
// are thread-safe, also while one thread adds later updates to a copy.
class UpdatedColumns {
 public:
  // Returns null if no update names the field.
  const UpdatedColumn* FindColumn(std::string_view name) const;

  LogIndex GetIndex() const { return index_; }

  // Returns an upper bound on the updated rows, which is 0 if there is none.
  size_t GetMaxRowCount() const { return max_row_count_; }

  // Returns the record of `row`, whose other values are in `stored`.
  std::string GetRecord(const AttributeColumns& stored, size_t row) const;

  // Returns AttributeColumns::Serialize of all those records, with an empty one
  // for each row that `is_omitted`. Holds one field at a time in memory.
  std::string Serialize(const AttributeColumns& stored, size_t row_count,
                        absl::FunctionRef<bool(size_t)> is_omitted) const;

  // Returns whether `patch` would change that record.
  bool ChangesRecord(const AttributeColumns& stored, size_t row,
                     std::string_view patch) const;

  // Both require that `index` is at least GetIndex(), and that `owner` keeps
  // `patch` valid. The segment has `row_count` rows.
  void PatchRow(size_t row, size_t row_count, LogIndex index,
                std::string_view patch,
                const std::shared_ptr<const void>& owner);
  void PatchMarkedRows(std::vector<uint64_t> row_mask, LogIndex index,
                       std::string_view patch,
                       const std::shared_ptr<const void>& owner);

 private:
  // By name. Replaced instead of changed, and null if there is none.
  std::shared_ptr<const std::vector<UpdatedColumn>> columns_;
  LogIndex index_ = 0;
  size_t max_row_count_ = 0;
};

// Evaluates one comparison of a filter on the updated values. Thread-safe.
class UpdatedComparison {
 public:
  // Requires that `updates` has a column for the field of `comparison`.
  UpdatedComparison(const proto::Filter& comparison, UpdatedColumns updates);

  const UpdatedColumn& GetColumn() const { return column_; }

  // Returns the bits of `rows`, a word of a row mask, that match, given the
  // bits whose stored value does.
  uint64_t CorrectMatches(size_t word_index, uint64_t rows,
                          uint64_t stored_matches) const;

 private:
  bool MatchesVersion(const ValueVersionTable::Version& version) const;

  const proto::Filter comparison_;
  const RecordMatcher matcher_;
  const UpdatedColumns updates_;
  const UpdatedColumn& column_;
  std::vector<bool> do_assignments_match_;
};

}  // namespace sivf
