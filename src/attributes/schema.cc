#include "attributes/schema.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "attributes/timestamp.h"
#include "base/quoted_text.h"

namespace sivf {
namespace {

// From here on, a float64 may be the rounding of another integer.
constexpr double kMaxExactInteger = 0x1p53;

std::string FormatValue(const std::string& keyword) {
  return "the string " + QuoteText(keyword);
}
std::string FormatValue(double number) {
  return absl::StrFormat("%.17g", number);
}
std::string FormatValue(int64_t number) { return std::to_string(number); }
std::string FormatValue(bool value) { return value ? "true" : "false"; }
std::string FormatValue(const std::vector<std::string>& keywords) {
  return keywords.empty() ? "an empty array" : "an array of strings";
}
std::string FormatValue(const std::vector<int64_t>& integers) {
  return integers.empty() ? "an empty array" : "an array of integers";
}

std::optional<double> ConvertToDouble(const AttributeValue& value) {
  if (const auto* number = std::get_if<double>(&value)) return *number;
  if (const auto* integer = std::get_if<int64_t>(&value)) {
    return static_cast<double>(*integer);
  }
  return std::nullopt;
}

// Returns nothing if `value` is invalid for `type`.
std::optional<std::string> EncodeKeyAs(proto::AttributeType type,
                                       const AttributeValue& value) {
  if (GetAttributeType(value) == type) return EncodeAttributeKey(value);
  // An empty array is valid for both array types.
  if (IsArrayType(type) && IsArrayType(GetAttributeType(value)) &&
      EncodeAttributeKey(value).empty()) {
    return "";
  }
  if (const std::optional<double> number = ConvertToDouble(value)) {
    if (type == proto::ATTRIBUTE_FLOAT) return EncodeAttributeKey(*number);
    const double rounded = static_cast<float>(*number);
    if (type == proto::ATTRIBUTE_FLOAT32 && std::isfinite(rounded)) {
      return EncodeAttributeKey(rounded);
    }
  }
  const auto* const text = std::get_if<std::string>(&value);
  if (type == proto::ATTRIBUTE_TIMESTAMP && text != nullptr) {
    if (const std::optional<int64_t> instant = ParseTimestamp(*text)) {
      return EncodeAttributeKey(*instant);
    }
  }
  return std::nullopt;
}

// Continues the name of `type` in an error message.
std::string_view DescribeValidValues(proto::AttributeType type) {
  switch (type) {
    case proto::ATTRIBUTE_INTEGER:
      return " (signed, 64 bits, without a fraction)";
    case proto::ATTRIBUTE_FLOAT32:
      return " (a number from -3.4e38 to 3.4e38)";
    case proto::ATTRIBUTE_TIMESTAMP:
      return " (RFC 3339 with an offset, such as 2026-06-01T12:00:00Z, in the "
             "years 1 to 9999)";
    default:
      return "";
  }
}

absl::StatusOr<std::string> ConvertToKeyOfType(
    const proto::AttributeField& field, proto::AttributeType type,
    const AttributeValue& value) {
  if (std::optional<std::string> key = EncodeKeyAs(type, value)) {
    return *std::move(key);
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "is %s, but %s has the type %s%s",
      std::visit([](const auto& typed) { return FormatValue(typed); }, value),
      QuoteText(field.name()), kAttributeTypeNames[field.type()],
      DescribeValidValues(type)));
}

size_t GetMaxKeyBytes(proto::AttributeType type) {
  if (IsArrayType(type)) return kMaxAttributeRecordBytes;
  return type == proto::ATTRIBUTE_KEYWORD ? kMaxKeywordBytes : sizeof(uint64_t);
}

AttributeSchema::const_iterator FindLowerBound(const AttributeSchema& schema,
                                               std::string_view name) {
  return std::partition_point(
      schema.begin(), schema.end(),
      [&](const proto::AttributeField& field) { return field.name() < name; });
}

// Returns whether `max_added_bytes` of the attribute `name` has changed.
bool RaiseFieldBytes(std::string_view name, size_t byte_count,
                     AttributeSchema& schema) {
  const auto field = FindLowerBound(schema, name);
  if (field == schema.cend() || field->name() != name ||
      field->max_added_bytes() >= byte_count) {
    return false;
  }
  schema[static_cast<int>(field - schema.cbegin())].set_max_added_bytes(
      static_cast<uint32_t>(byte_count));
  return true;
}

// `text_byte_count` sums the bytes that timestamps gain as text. They count
// towards the limit, so that an upserted row can be read and upserted again.
absl::Status AppendConvertedAttribute(const AttributeSchema& schema,
                                      const Attribute& attribute,
                                      size_t max_record_bytes,
                                      std::string& record,
                                      size_t& text_byte_count) {
  SIVF_ASSIGN_OR_RETURN(const proto::AttributeField* field,
                        FindAttributeField(schema, attribute.name));
  SIVF_ASSIGN_OR_RETURN(const std::string key,
                        ConvertToKey(*field, attribute.DecodeValue()));
  AppendAttribute({attribute.name, field->type(), key}, record);
  if (field->type() == proto::ATTRIBUTE_TIMESTAMP) {
    text_byte_count += kMaxTimestampBytes - key.size();
  }
  return CheckAttributeRecordSize(record.size() + text_byte_count,
                                  max_record_bytes);
}

}  // namespace

absl::Status DeclareAttribute(std::string_view name, std::string_view type_name,
                              AttributeSchema& schema) {
  const auto* const type = std::ranges::find(kAttributeTypeNames, type_name);
  if (type == kAttributeTypeNames.end()) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "is %s, expected 'keyword', 'float', 'float32', "
        "'integer', 'bool', 'timestamp', 'keyword[]' or 'integer[]'",
        QuoteText(type_name)));
  }
  if (name.empty() || name.size() > kMaxAttributeNameBytes) {
    return absl::InvalidArgumentError(
        absl::StrFormat("has a name of %d bytes, expected 1 to %d", name.size(),
                        kMaxAttributeNameBytes));
  }
  if (FindAttributeField(schema, name).ok()) {
    return absl::InvalidArgumentError("is declared twice");
  }
  if (schema.size() == kMaxAttributeCount) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "exceeds the limit of %d attributes", kMaxAttributeCount));
  }
  const auto index = FindLowerBound(schema, name) - schema.cbegin();
  proto::AttributeField& field = *schema.Add();
  field.set_name(std::string(name));
  field.set_type(
      static_cast<proto::AttributeType>(type - kAttributeTypeNames.begin()));
  std::rotate(schema.pointer_begin() + index, schema.pointer_end() - 1,
              schema.pointer_end());
  return absl::OkStatus();
}

absl::Status ExtendSchema(const AttributeSchema& added,
                          AttributeSchema& schema) {
  for (const proto::AttributeField& field : added) {
    const std::string subject = "attribute " + QuoteText(field.name());
    if (!proto::AttributeType_IsValid(field.type())) {
      return absl::InvalidArgumentError(
          absl::StrFormat("%s has the unknown type %d", subject, field.type()));
    }
    const std::string_view type_name = kAttributeTypeNames[field.type()];
    const auto declared = FindAttributeField(schema, field.name());
    if (declared.ok() && (*declared)->type() != field.type()) {
      return absl::AlreadyExistsError(absl::StrFormat(
          "%s has the type %s, which cannot change to %s", subject,
          kAttributeTypeNames[(*declared)->type()], type_name));
    }
    const absl::Status status =
        declared.ok() ? absl::OkStatus()
                      : DeclareAttribute(field.name(), type_name, schema);
    if (!status.ok()) {
      return absl::InvalidArgumentError(
          absl::StrFormat("%s %s", subject, GetMessage(status)));
    }
    RaiseFieldBytes(field.name(), field.max_added_bytes(), schema);
  }
  return absl::OkStatus();
}

absl::StatusOr<const proto::AttributeField*> FindAttributeField(
    const AttributeSchema& schema, std::string_view name) {
  const auto field = FindLowerBound(schema, name);
  if (field != schema.end() && field->name() == name) return &*field;
  std::string names;
  for (const proto::AttributeField& declared : schema) {
    names += (names.empty() ? "" : ", ") + declared.name();
  }
  return absl::InvalidArgumentError(
      "is not a declared attribute; the collection declares " +
      (names.empty() ? "none" : names));
}

AttributeValue MakeExactNumber(double number) {
  if (number == std::trunc(number) && std::abs(number) < kMaxExactInteger) {
    return static_cast<int64_t>(number);
  }
  return number;
}

absl::StatusOr<std::string> ConvertToKey(const proto::AttributeField& field,
                                         const AttributeValue& value) {
  return ConvertToKeyOfType(field, field.type(), value);
}

absl::StatusOr<std::string> ConvertOperandToKey(
    const proto::AttributeField& field, const AttributeValue& value) {
  return ConvertToKeyOfType(field, GetElementType(field.type()), value);
}

absl::Status NormalizeAttributeRecord(const AttributeSchema& schema,
                                      std::string& record,
                                      size_t max_record_bytes) {
  std::vector<Attribute> attributes;
  for (std::string_view rest = record;
       const std::optional<Attribute> attribute = TakeAttribute(rest);) {
    attributes.push_back(*attribute);
  }
  std::ranges::sort(attributes, {}, &Attribute::name);
  std::string normalized;
  normalized.reserve(record.size());
  size_t text_byte_count = 0;
  for (size_t i = 0; i < attributes.size(); ++i) {
    const absl::Status status =
        i > 0 && attributes[i].name == attributes[i - 1].name
            ? absl::InvalidArgumentError("is given twice")
            : AppendConvertedAttribute(schema, attributes[i], max_record_bytes,
                                       normalized, text_byte_count);
    if (status.ok()) continue;
    return absl::InvalidArgumentError(
        absl::StrFormat(".%s %s", attributes[i].name, GetMessage(status)));
  }
  record = std::move(normalized);
  return absl::OkStatus();
}

bool RaiseMaxAddedBytes(std::string_view record, AttributeSchema& schema) {
  bool is_raised = false;
  while (const std::optional<Attribute> attribute = TakeAttribute(record)) {
    is_raised |= RaiseFieldBytes(
        attribute->name,
        kAttributeHeaderBytes + attribute->name.size() + attribute->key.size(),
        schema);
  }
  return is_raised;
}

size_t GetMaxAttributeRecordBytes(const AttributeSchema& schema) {
  size_t byte_count = kMaxAttributeRecordBytes;
  for (const proto::AttributeField& field : schema) {
    byte_count += field.max_added_bytes();
  }
  return std::min(byte_count, GetMaxDeclaredRecordBytes(schema));
}

size_t GetMaxDeclaredRecordBytes(const AttributeSchema& schema) {
  size_t byte_count = 0;
  for (const proto::AttributeField& field : schema) {
    byte_count += kAttributeHeaderBytes + field.name().size() +
                  GetMaxKeyBytes(field.type());
  }
  return byte_count;
}

}  // namespace sivf
