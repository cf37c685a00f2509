#include "attributes/record.h"

#include <algorithm>
#include <array>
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

template <typename Element>
std::string EncodeKey(const std::vector<Element>& elements) {
  std::string key;
  for (const Element& element : elements) {
    AppendElementKey(EncodeKey(element), key);
  }
  return key;
}

template <typename Element>
std::vector<Element> DecodeElements(proto::AttributeType array_type,
                                    std::string_view array_key) {
  std::vector<Element> elements;
  while (const auto key = TakeElementKey(array_key)) {
    const Attribute element{.type = GetElementType(array_type), .key = *key};
    elements.push_back(std::get<Element>(element.DecodeValue()));
  }
  return elements;
}

}  // namespace

proto::AttributeType GetAttributeType(const AttributeValue& value) {
  constexpr std::array<proto::AttributeType,
                       std::variant_size_v<AttributeValue>>
      kTypes = {proto::ATTRIBUTE_KEYWORD,       proto::ATTRIBUTE_FLOAT,
                proto::ATTRIBUTE_INTEGER,       proto::ATTRIBUTE_BOOL,
                proto::ATTRIBUTE_KEYWORD_ARRAY, proto::ATTRIBUTE_INTEGER_ARRAY};
  return kTypes[value.index()];
}

proto::AttributeType GetElementType(proto::AttributeType type) {
  if (type == proto::ATTRIBUTE_KEYWORD_ARRAY) return proto::ATTRIBUTE_KEYWORD;
  if (type == proto::ATTRIBUTE_INTEGER_ARRAY) return proto::ATTRIBUTE_INTEGER;
  return type;
}

void AppendElementKey(std::string_view element_key, std::string& array_key) {
  array_key += {static_cast<char>(element_key.size()),
                static_cast<char>(element_key.size() >> CHAR_BIT)};
  array_key.append(element_key);
}

std::optional<std::string_view> TakeElementKey(std::string_view& array_key) {
  constexpr size_t kSizeBytes = sizeof(uint16_t);
  if (array_key.size() < kSizeBytes) return std::nullopt;
  const size_t size = static_cast<uint8_t>(array_key[0]) |
                      (size_t{static_cast<uint8_t>(array_key[1])} << CHAR_BIT);
  if (array_key.size() < kSizeBytes + size) return std::nullopt;
  const std::string_view key = array_key.substr(kSizeBytes, size);
  array_key.remove_prefix(kSizeBytes + size);
  return key;
}

std::string EncodeAttributeKey(const AttributeValue& value) {
  return std::visit([](const auto& typed) { return EncodeKey(typed); }, value);
}

AttributeValue Attribute::DecodeValue() const {
  if (type == proto::ATTRIBUTE_KEYWORD) return std::string(key);
  if (type == proto::ATTRIBUTE_KEYWORD_ARRAY) {
    return DecodeElements<std::string>(type, key);
  }
  if (type == proto::ATTRIBUTE_INTEGER_ARRAY) {
    return DecodeElements<int64_t>(type, key);
  }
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

absl::Status CheckAttributeRecordSize(size_t byte_count,
                                      size_t max_record_bytes) {
  if (byte_count <= max_record_bytes) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "exceeds the limit of %d bytes of attributes per row", max_record_bytes));
}

absl::Status AppendAttributeValue(std::string_view name,
                                  const AttributeValue& value,
                                  std::string& record,
                                  size_t max_record_bytes) {
  const std::string key = EncodeAttributeKey(value);
  const size_t max_key_bytes = IsArrayType(GetAttributeType(value))
                                   ? kMaxAttributeRecordBytes
                                   : kMaxKeywordBytes;
  if (name.size() > kMaxAttributeNameBytes || key.size() > max_key_bytes) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "has a name of %d bytes and a value of %d, expected at most %d and %d",
        name.size(), key.size(), kMaxAttributeNameBytes, max_key_bytes));
  }
  SIVF_RETURN_IF_ERROR(CheckAttributeRecordSize(
      record.size() + kAttributeHeaderBytes + name.size() + key.size(),
      max_record_bytes));
  AppendAttribute({name, GetAttributeType(value), key}, record);
  return absl::OkStatus();
}

std::optional<Attribute> FindAttribute(std::string_view record,
                                       std::string_view name) {
  while (const std::optional<Attribute> attribute = TakeAttribute(record)) {
    if (attribute->name == name) return attribute;
  }
  return std::nullopt;
}

std::string SelectAttributes(std::string_view record,
                             const std::vector<std::string>& names) {
  std::string selected;
  while (const std::optional<Attribute> attribute = TakeAttribute(record)) {
    if (std::ranges::find(names, attribute->name) != names.end()) {
      AppendAttribute(*attribute, selected);
    }
  }
  return selected;
}

void SetAttributeRecord(
    google::protobuf::RepeatedPtrField<std::string>& records, size_t row,
    std::string_view record) {
  if (record.empty()) return;
  while (std::cmp_less(records.size(), row)) records.Add();
  records.Add()->assign(record);
}

}  // namespace sivf
