// A row's attributes as one byte string, its *record*, in which they pass
// through the log, the tail and the workers. Each attribute is stored as
//
//   uint8 name size, uint8 type, uint16 key size, name, key.
//
// A *key* encodes a value so that byte order equals the order of the values,
// which lets one comparison serve all types. The key of an array is the uint16
// size and the key of each element, in the order of the request.

#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/status.h"
#include "sivf/attributes.pb.h"

namespace sivf {

inline constexpr size_t kMaxAttributeNameBytes = 64;
inline constexpr size_t kMaxKeywordBytes = 1024;
// Limits an upserted row, a patch and an array. Updates can enlarge a stored
// row beyond it, up to GetMaxAttributeRecordBytes.
inline constexpr size_t kMaxAttributeRecordBytes = 4096;
inline constexpr size_t kAttributeHeaderBytes = 4;

// A value as requests and responses carry it. A float32 is a double, and a
// timestamp is a string.
using AttributeValue =
    std::variant<std::string, double, int64_t, bool, std::vector<std::string>,
                 std::vector<int64_t>>;

proto::AttributeType GetAttributeType(const AttributeValue& value);

inline bool IsArrayType(proto::AttributeType type) {
  return type == proto::ATTRIBUTE_KEYWORD_ARRAY ||
         type == proto::ATTRIBUTE_INTEGER_ARRAY;
}

// Returns `type` itself unless it is an array type.
proto::AttributeType GetElementType(proto::AttributeType type);

void AppendElementKey(std::string_view element_key, std::string& array_key);

// Removes and returns the first element of `array_key`, which may be arbitrary
// bytes. Returns nothing if there is no complete one.
std::optional<std::string_view> TakeElementKey(std::string_view& array_key);

// Encodes -0.0 as 0.0. Requires that `value` is not NaN.
std::string EncodeAttributeKey(const AttributeValue& value);

struct Attribute {
  // Returns a value that ConvertToKey converts to `key`.
  AttributeValue DecodeValue() const;

  std::string_view name;
  proto::AttributeType type = proto::ATTRIBUTE_KEYWORD;
  std::string_view key;
};

// Requires a name and a key within the limits.
void AppendAttribute(const Attribute& attribute, std::string& record);

// The message of an error continues a sentence about the last attribute.
absl::Status CheckAttributeRecordSize(
    size_t byte_count, size_t max_record_bytes = kMaxAttributeRecordBytes);

// Returns InvalidArgument, with a message that continues a sentence about the
// attribute, if the name, the value or the record would exceed its limit.
absl::Status AppendAttributeValue(
    std::string_view name, const AttributeValue& value, std::string& record,
    size_t max_record_bytes = kMaxAttributeRecordBytes);

// Removes and returns the first attribute of `record`, which may be arbitrary
// bytes. Returns nothing if there is no complete one.
inline std::optional<Attribute> TakeAttribute(std::string_view& record) {
  if (record.size() < kAttributeHeaderBytes) return std::nullopt;
  const auto get_byte = [&](size_t index) -> size_t {
    return static_cast<uint8_t>(record[index]);
  };
  const size_t key_offset = kAttributeHeaderBytes + get_byte(0);
  const size_t size = key_offset + (get_byte(2) | (get_byte(3) << 8));
  if (record.size() < size || get_byte(1) > proto::AttributeType_MAX) {
    return std::nullopt;
  }
  const Attribute attribute = {
      record.substr(kAttributeHeaderBytes, get_byte(0)),
      static_cast<proto::AttributeType>(get_byte(1)),
      record.substr(key_offset, size - key_offset)};
  record.remove_prefix(size);
  return attribute;
}

std::optional<Attribute> FindAttribute(std::string_view record,
                                       std::string_view name);

// Returns the attributes of `record` whose name is in `names`.
std::string SelectAttributes(std::string_view record,
                             const std::vector<std::string>& names);

// An array of records has one per row, but omits the empty ones at its end, so
// rows without attributes cost nothing. These functions maintain such an array
// in a std::vector or a repeated field.

template <typename Records>
std::string_view GetAttributeRecord(const Records& records, size_t row) {
  if (row >= static_cast<size_t>(records.size())) return {};
  return *(records.begin() + static_cast<ptrdiff_t>(row));
}

// Requires that no later row has a record yet.
void SetAttributeRecord(
    google::protobuf::RepeatedPtrField<std::string>& records, size_t row,
    std::string_view record);

}  // namespace sivf
