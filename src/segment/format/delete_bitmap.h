#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "attributes/columns.h"
#include "base/status.h"
#include "segment/format/segment.h"

namespace sivf {

// The set of deleted positions of one segment, and the attributes that replace
// the segment's once a row was updated. Const methods are thread-safe.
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

  // The same with other attributes, a result of AttributeColumns::Serialize.
  std::string SerializeWithAttributes(std::string_view attribute_bytes) const;

  // Returns null unless the file replaces the segment's attributes.
  const AttributeColumns* GetAttributes() const {
    return attributes_ == nullptr ? nullptr : &attributes_->columns;
  }

  bool IsDeleted(RowPosition position) const {
    return ((words_[position / 64] >> (position % 64)) & 1) != 0;
  }

  // Idempotent.
  void MarkDeleted(RowPosition position);

  size_t GetRowCount() const { return row_count_; }
  size_t GetDeletedCount() const { return deleted_count_; }

 private:
  struct Attributes {
    std::string bytes;
    AttributeColumns columns;
  };

  std::string SerializeFile(uint32_t version,
                            std::string_view attribute_bytes) const;

  size_t row_count_;
  size_t deleted_count_ = 0;
  std::vector<uint64_t> words_;
  std::shared_ptr<const Attributes> attributes_;
};

}  // namespace sivf
