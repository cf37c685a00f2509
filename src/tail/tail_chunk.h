#pragma once

#include <algorithm>
#include <atomic>
#include <limits>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.h"
#include "kernels/matrix.h"
#include "kernels/projection_filter.h"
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
};

// Append-only rows of fixed capacity. One thread appends, while any thread may
// read the rows that were appended before it received its snapshot.
class TailChunk {
 public:
  TailChunk(Metric metric, size_t dimension, size_t capacity)
      : metric_(metric),
        dimension_(dimension),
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

  std::string_view GetAttributeRecord(size_t index) const {
    return has_attributes_ ? attribute_records_[index] : std::string_view();
  }

  size_t GetCapacity() const { return rows_.size(); }
  const TailRow& GetRow(size_t index) const { return rows_[index]; }
  const ScreenRowCodes& GetCodes() const { return codes_; }

  MatrixView GetVectors(size_t row_count) const {
    return {{values_.get(), row_count * dimension_}, dimension_};
  }

  // Builds the projection filter unless another call has begun to, and returns
  // whether this call did. Requires a snapshot in which the chunk is full.
  bool BuildFilter() const {
    if (is_filter_claimed_.test() || is_filter_claimed_.test_and_set()) {
      return false;
    }
    filter_ =
        ProjectionFilter::Create(metric_, GetVectors(GetCapacity()), codes_);
    published_filter_.store(filter_.get());
    return true;
  }

  // Returns null until BuildFilter has finished, and if the chunk needs none.
  const ProjectionFilter* GetFilter() const { return published_filter_.load(); }

 private:
  const Metric metric_;
  const size_t dimension_;
  size_t row_count_ = 0;
  std::vector<TailRow> rows_;
  std::vector<std::string> attribute_records_;  // Empty until a row has one.
  std::atomic<bool> has_attributes_ = false;    // Publishes that allocation.
  std::unique_ptr<float[]> values_;  // Unused capacity stays untouched.
  ScreenRowCodes codes_;
  // A cache that readers fill, so the appending thread never pauses for it.
  mutable std::atomic_flag is_filter_claimed_;
  mutable std::unique_ptr<const ProjectionFilter> filter_;
  mutable std::atomic<const ProjectionFilter*> published_filter_ = nullptr;
};

}  // namespace sivf
