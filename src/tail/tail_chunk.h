#pragma once

#include <algorithm>
#include <atomic>
#include <limits>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "attributes/patch.h"
#include "attributes/record_versions.h"
#include "base/types.h"
#include "kernels/matrix.h"
#include "kernels/projected_screen.h"
#include "kernels/screen_codes.h"

namespace sivf {

struct TailRow {
  static constexpr LogIndex kNeverRemoved =
      std::numeric_limits<LogIndex>::max();

  // Relaxed order suffices: a removal that races with a reader has an index
  // beyond the reader's snapshot, so either value gives the same answer.
  bool IsLiveAt(LogIndex index) const {
    return index < removal_index.load(std::memory_order_relaxed);
  }

  bool IsRemoved() const { return !IsLiveAt(kNeverRemoved - 1); }

  void MarkRemoved(LogIndex index) {
    removal_index.store(index, std::memory_order_relaxed);
  }

  RowId id = 0;
  LogIndex insert_index = 0;
  std::atomic<LogIndex> removal_index = kNeverRemoved;
  RecordVersions updated_records;
};

// Append-only rows of fixed capacity. One thread appends, while any thread may
// read the rows that were appended before it received its snapshot.
class TailChunk {
 public:
  TailChunk(Metric metric, size_t dimension, size_t capacity)
      : dimension_(dimension),
        rows_(capacity),
        values_(new float[capacity * dimension]),
        codes_(metric, dimension, capacity) {}

  // Only for the appending thread.
  bool IsFull() const { return row_count_ == GetCapacity(); }

  // Requires !IsFull().
  TailRow& AppendRow(RowId id, std::span<const float> vector, LogIndex index) {
    std::ranges::copy(vector, &values_[row_count_ * dimension_]);
    TailRow& row = rows_[row_count_++];
    row.id = id;
    row.insert_index = index;
    codes_.EncodeNewBlocks(GetVectors(row_count_));
    return row;
  }

  // Sets the attributes of the last row. Only for the appending thread.
  void SetLastAttributeRecord(std::string_view record) {
    if (attribute_records_.empty()) {
      attribute_records_.resize(GetCapacity());
      has_attributes_ = true;
    }
    attribute_records_[row_count_ - 1] = record;
  }

  PatchedRecord GetAttributeRecord(size_t index, LogIndex log_index) const {
    return {has_attributes_ ? attribute_records_[index] : std::string_view(),
            rows_[index].updated_records.FindPatch(log_index)};
  }

  size_t GetCapacity() const { return rows_.size(); }
  const TailRow& GetRow(size_t index) const { return rows_[index]; }
  const ScreenRowCodes& GetCodes() const { return codes_; }

  MatrixView GetVectors(size_t row_count) const {
    return {{values_.get(), row_count * dimension_}, dimension_};
  }

  // Projects the rows unless another call has begun to, and returns whether
  // this call did. Requires a snapshot in which the chunk is full.
  bool ProjectRows(const std::shared_ptr<const Projection>& projection) const {
    if (is_projection_claimed_.test() ||
        is_projection_claimed_.test_and_set()) {
      return false;
    }
    projected_rows_ =
        std::make_unique<ProjectedRows>(projection, GetVectors(GetCapacity()));
    published_rows_.store(projected_rows_.get());
    return true;
  }

  // Returns null until ProjectRows has finished.
  const ProjectedRows* GetProjectedRows() const {
    return published_rows_.load();
  }

 private:
  const size_t dimension_;
  size_t row_count_ = 0;
  std::vector<TailRow> rows_;
  std::vector<std::string> attribute_records_;  // Empty until a row has one.
  std::atomic<bool> has_attributes_ = false;    // Publishes that allocation.
  std::unique_ptr<float[]> values_;  // Unused capacity stays untouched.
  ScreenRowCodes codes_;
  // A cache that readers fill, so the appending thread never pauses for it.
  mutable std::atomic_flag is_projection_claimed_;
  mutable std::unique_ptr<const ProjectedRows> projected_rows_;
  mutable std::atomic<const ProjectedRows*> published_rows_ = nullptr;
};

}  // namespace sivf
