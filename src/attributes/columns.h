// The attributes of a segment's rows, by field. docs/file-formats.md describes
// the serialized form.

#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "attributes/record.h"
#include "attributes/row_mask.h"
#include "base/status.h"

namespace sivf {

// One field of all rows. A row's *code* is 0 if it lacks the field, or else 1
// plus the rank of its key among the distinct keys, so a range of keys is a
// range of codes.
//
// An array column is serialized in the same way, with the key of each whole
// array. In memory, the keys and the inverted index are those of its elements,
// and `codes` tells only whether a row has the field. The long arrays that most
// rows share stay whole, since each element would take 8 bytes per row.
struct AttributeColumn {
  // Returns 1 more than the greatest code.
  uint32_t GetCodeEnd() const { return key_ends.size(); }

  // Requires a code in [1, GetCodeEnd()).
  std::string_view GetKey(uint32_t code) const {
    return std::string_view(keys).substr(key_ends[code - 1],
                                         key_ends[code] - key_ends[code - 1]);
  }

  // Returns the least code whose key is at least `key`, or GetCodeEnd().
  uint32_t FindCode(std::string_view key) const;

  // Returns the codes of the row's elements. Requires an array type.
  std::span<const uint32_t> GetElementCodes(size_t row) const {
    return std::span(element_codes)
        .subspan(element_begins[row],
                 element_begins[row + 1] - element_begins[row]);
  }

  // Returns the rows with a code in [begin, end), once per matching element of
  // an array. Requires begin >= 1.
  std::span<const uint32_t> GetRows(uint32_t begin, uint32_t end) const {
    return std::span(rows).subspan(row_ends[begin - 1],
                                   row_ends[end - 1] - row_ends[begin - 1]);
  }

  // Appends nothing if the row lacks the field.
  void AppendRowAttribute(size_t row, std::string& record) const;

  std::string name;
  proto::AttributeType type = proto::ATTRIBUTE_KEYWORD;
  std::string keys;                // Ascending.
  std::vector<uint64_t> key_ends;  // By code; 0 for code 0.
  std::vector<uint32_t> codes;     // By row, padded to whole mask words.
  // The inverted index, which is not serialized: the rows that have the field
  // by (code, row), and where those of each code end.
  std::vector<uint32_t> rows;
  std::vector<uint32_t> row_ends;
  // Only for an array type: the elements of all rows, and where those of each
  // entry of `codes` begin, followed by their count.
  std::vector<uint32_t> element_codes;
  std::vector<uint32_t> element_begins;
  // A scalar column of the shared arrays, or null. Their rows have no elements
  // above. For each of its keys, the ascending codes of the elements.
  std::shared_ptr<const AttributeColumn> shared_arrays;
  std::vector<std::vector<uint32_t>> shared_element_codes;
};

// Immutable and thread-safe.
class AttributeColumns {
 public:
  // Returns the columns of the normalized `records`, one per row, in a form
  // that depends only on them. It is empty if all records are.
  static std::string Serialize(std::span<const std::string_view> records);

  // Appends to `bytes` what Serialize does for one field. `get_record` returns
  // a record with only that field of a row, or an empty one. Copies each
  // distinct value once.
  static void SerializeField(
      std::string_view name, size_t row_count,
      absl::FunctionRef<std::string_view(size_t)> get_record,
      std::string& bytes);

  // The inverse of Serialize. Copies `bytes`, which may be arbitrary, and
  // returns DataLoss if they are malformed.
  static absl::StatusOr<AttributeColumns> Parse(std::string_view bytes,
                                                size_t row_count);

  // Returns null if no row has the field.
  const AttributeColumn* FindColumn(std::string_view name) const;

  std::span<const AttributeColumn> GetColumns() const { return columns_; }

  std::string GetRecord(size_t row) const;

 private:
  std::vector<AttributeColumn> columns_;  // By name.
};

}  // namespace sivf
