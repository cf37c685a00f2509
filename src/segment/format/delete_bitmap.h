#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "segment/format/segment.h"

namespace sivf {

// The set of deleted positions of one segment. Const methods are thread-safe.
class DeleteBitmap {
 public:
  // Creates a bitmap without deletions.
  explicit DeleteBitmap(size_t row_count);

  // The inverse of Serialize. Returns DataLoss if `bytes` are malformed, fail
  // their checksum or describe another number of rows.
  static absl::StatusOr<DeleteBitmap> Parse(std::string_view bytes,
                                            size_t expected_row_count);

  // Returns the contents of a bitmap file.
  std::string Serialize() const;

  bool IsDeleted(RowPosition position) const {
    return ((words_[position / 64] >> (position % 64)) & 1) != 0;
  }

  // Idempotent.
  void MarkDeleted(RowPosition position);

  size_t GetRowCount() const { return row_count_; }
  size_t GetDeletedCount() const { return deleted_count_; }

 private:
  size_t row_count_;
  size_t deleted_count_ = 0;
  std::vector<uint64_t> words_;
};

}  // namespace sivf
