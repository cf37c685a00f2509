#include "grpc/bounded_parsing.h"

#include <google/protobuf/descriptor.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/stubs/logging.h>
#include <google/protobuf/wire_format.h>

#include <algorithm>

#include "absl/container/inlined_vector.h"

namespace sivf {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::internal::WireFormat;
using Wire = google::protobuf::internal::WireFormatLite;

// Protobuf's own recursion limit.
constexpr int kMaxDepth = 100;

struct WireField {
  int number = 0;
  Wire::WireType type = Wire::WIRETYPE_VARINT;
  uint64_t varint = 0;
  std::string_view payload;  // Of a length-delimited field.
};

absl::Status MakeMalformedError() {
  return absl::InvalidArgumentError("the message is malformed protobuf");
}

// Calls `visit`, which returns a status, with each top-level field of `bytes`.
template <typename Visit>
absl::Status VisitFields(std::string_view bytes, Visit visit) {
  google::protobuf::io::CodedInputStream input(
      reinterpret_cast<const uint8_t*>(bytes.data()),
      static_cast<int>(bytes.size()));
  while (!input.ExpectAtEnd()) {
    const uint32_t tag = input.ReadTag();
    WireField field{Wire::GetTagFieldNumber(tag), Wire::GetTagWireType(tag)};
    bool is_valid = field.number != 0;
    if (field.type == Wire::WIRETYPE_VARINT) {
      is_valid = is_valid && input.ReadVarint64(&field.varint);
    } else if (field.type == Wire::WIRETYPE_LENGTH_DELIMITED) {
      int size = 0;
      is_valid = is_valid && input.ReadVarintSizeAsInt(&size);
      field.payload = bytes.substr(input.CurrentPosition(), size);
      is_valid = is_valid && input.Skip(size);
    } else {
      is_valid = is_valid && Wire::SkipField(&input, tag);
    }
    if (!is_valid) return MakeMalformedError();
    SIVF_RETURN_IF_ERROR(visit(field));
  }
  return absl::OkStatus();
}

size_t CountPackedElements(Wire::WireType type, std::string_view payload) {
  if (type == Wire::WIRETYPE_FIXED32) return payload.size() / sizeof(uint32_t);
  if (type == Wire::WIRETYPE_FIXED64) return payload.size() / sizeof(uint64_t);
  return std::ranges::count_if(payload,
                               [](uint8_t byte) { return byte < 0x80; });
}

// Subtracts the submessages of `bytes` from `remaining_message_count`.
absl::Status CheckMessage(std::string_view bytes, const Descriptor& descriptor,
                          const ParsingLimits& limits, int depth,
                          size_t& remaining_message_count) {
  if (depth > kMaxDepth) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the message exceeds the limit of %d on its depth", kMaxDepth));
  }
  absl::InlinedVector<size_t, 16> element_counts(descriptor.field_count());
  return VisitFields(bytes, [&](const WireField& wire_field) {
    const FieldDescriptor* field =
        descriptor.FindFieldByNumber(wire_field.number);
    if (field == nullptr) {
      return absl::InvalidArgumentError(
          absl::StrFormat("%s has the unknown field number %d",
                          descriptor.full_name(), wire_field.number));
    }
    const Wire::WireType type = WireFormat::WireTypeForFieldType(field->type());
    const bool is_packed = wire_field.type == Wire::WIRETYPE_LENGTH_DELIMITED &&
                           field->is_packable();
    if (!is_packed && wire_field.type != type) {
      return absl::InvalidArgumentError(
          absl::StrFormat("%s has the wire type %d, expected %d",
                          field->full_name(), wire_field.type, type));
    }
    size_t& element_count = element_counts[field->index()];
    element_count +=
        is_packed ? CountPackedElements(type, wire_field.payload) : 1;
    if (element_count > limits.max_element_count) {
      return absl::InvalidArgumentError(
          absl::StrFormat("%s exceeds the limit of %d elements",
                          field->full_name(), limits.max_element_count));
    }
    if (field->message_type() == nullptr) return absl::OkStatus();
    // Protobuf would merge the occurrences, and so their repeated fields.
    if (element_count > 1 && !field->is_repeated()) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "the message repeats the field %s", field->full_name()));
    }
    if (remaining_message_count-- == 0) {
      return absl::InvalidArgumentError(
          absl::StrFormat("the message exceeds the limit of %d submessages",
                          limits.max_message_count));
    }
    return CheckMessage(wire_field.payload, *field->message_type(), limits,
                        depth + 1, remaining_message_count);
  });
}

}  // namespace

absl::Status ParseBoundedMessage(std::string_view bytes,
                                 const ParsingLimits& limits,
                                 google::protobuf::Message& message) {
  size_t remaining_message_count = limits.max_message_count;
  SIVF_RETURN_IF_ERROR(CheckMessage(bytes, *message.GetDescriptor(), limits,
                                    /*depth=*/0, remaining_message_count));
  // Protobuf logs each string that is not UTF-8.
  const google::protobuf::LogSilencer silencer;
  if (message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return absl::OkStatus();
  }
  return MakeMalformedError();
}

absl::StatusOr<uint64_t> ReadVarintField(std::string_view bytes,
                                         int field_number) {
  uint64_t value = 0;
  SIVF_RETURN_IF_ERROR(VisitFields(bytes, [&](const WireField& field) {
    if (field.number == field_number) value = field.varint;
    return absl::OkStatus();
  }));
  return value;
}

}  // namespace sivf
