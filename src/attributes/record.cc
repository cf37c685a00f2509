#include "attributes/record.h"

#include <bit>
#include <climits>
#include <utility>

#include "attributes/timestamp.h"

namespace sivf {
namespace {

constexpr uint64_t kSignBit = uint64_t{1} << 63;

std::string EncodeBigEndian(uint64_t bits) {
  std::string key(sizeof(bits), '\0');
  for (size_t i = key.size(); i-- > 0; bits >>= CHAR_BIT) {
    key[i] = static_cast<char>(bits);
  }
  return key;
}

uint64_t DecodeBigEndian(std::string_view key) {
  uint64_t bits = 0;
  for (const char byte : key) {
    bits = (bits << CHAR_BIT) | static_cast<uint8_t>(byte);
  }
  return bits;
}

std::string EncodeKey(const std::string& keyword) { return keyword; }

std::string EncodeKey(double number) {
  const auto bits = std::bit_cast<uint64_t>(number == 0 ? 0.0 : number);
  return EncodeBigEndian((bits & kSignBit) != 0 ? ~bits : bits | kSignBit);
}

std::string EncodeKey(int64_t number) {
  return EncodeBigEndian(static_cast<uint64_t>(number) ^ kSignBit);
}

std::string EncodeKey(bool value) { return {value ? '\1' : '\0'}; }

}  // namespace

std::string EncodeAttributeKey(const AttributeValue& value) {
  return std::visit([](const auto& typed) { return EncodeKey(typed); }, value);
}

AttributeValue Attribute::DecodeValue() const {
  if (type == proto::ATTRIBUTE_KEYWORD) return std::string(key);
  const uint64_t bits = DecodeBigEndian(key);
  if (type == proto::ATTRIBUTE_BOOL) return bits != 0;
  const auto integer = static_cast<int64_t>(bits ^ kSignBit);
  if (type == proto::ATTRIBUTE_INTEGER) return integer;
  if (type == proto::ATTRIBUTE_TIMESTAMP) return FormatTimestamp(integer);
  return std::bit_cast<double>((bits & kSignBit) != 0 ? bits ^ kSignBit
                                                      : ~bits);
}

void AppendAttribute(const Attribute& attribute, std::string& record) {
  record += {static_cast<char>(attribute.name.size()),
             static_cast<char>(attribute.type),
             static_cast<char>(attribute.key.size()),
             static_cast<char>(attribute.key.size() >> CHAR_BIT)};
  record.append(attribute.name).append(attribute.key);
}

absl::Status CheckAttributeRecordSize(size_t byte_count) {
  if (byte_count <= kMaxAttributeRecordBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("exceeds the limit of %d bytes of attributes per row",
                      kMaxAttributeRecordBytes));
}

absl::Status AppendAttributeValue(std::string_view name,
                                  const AttributeValue& value,
                                  std::string& record) {
  const std::string key = EncodeAttributeKey(value);
  if (name.size() > kMaxAttributeNameBytes || key.size() > kMaxKeywordBytes) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "has a name of %d bytes and a value of %d, expected at most %d and %d",
        name.size(), key.size(), kMaxAttributeNameBytes, kMaxKeywordBytes));
  }
  SIVF_RETURN_IF_ERROR(CheckAttributeRecordSize(
      record.size() + kAttributeHeaderBytes + name.size() + key.size()));
  AppendAttribute({name, GetAttributeType(value), key}, record);
  return absl::OkStatus();
}

void SetAttributeRecord(
    google::protobuf::RepeatedPtrField<std::string>& records, size_t row,
    std::string_view record) {
  if (record.empty()) return;
  while (std::cmp_less(records.size(), row)) records.Add();
  records.Add()->assign(record);
}

}  // namespace sivf
