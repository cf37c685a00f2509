#include "grpc/bounded_parsing.h"

#include <google/protobuf/descriptor.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/stubs/logging.h>
#include <google/protobuf/unknown_field_set.h>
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
  std::string_view payload;   // Of a length-delimited field.
  std::string_view encoding;  // Including the tag.
};

// Of a message without its deferred elements, or of one such element.
struct Totals {
  size_t message_count = 0;
  size_t value_count = 0;
  size_t deferred_count = 0;
};

bool IsDeferred(const FieldDescriptor& field, const ParsingLimits& limits) {
  return field.is_repeated() && field.name() == limits.deferred_field_name;
}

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
    const int begin = input.CurrentPosition();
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
    field.encoding = bytes.substr(begin, input.CurrentPosition() - begin);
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

// Adds the contents of `bytes` to `totals`.
absl::Status CheckMessage(std::string_view bytes, const Descriptor& descriptor,
                          const ParsingLimits& limits, int depth,
                          Totals& totals) {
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
    const size_t added_count =
        is_packed ? CountPackedElements(type, wire_field.payload) : 1;
    element_count += added_count;
    if (element_count > limits.max_element_count) {
      return absl::InvalidArgumentError(
          absl::StrFormat("%s exceeds the limit of %d elements",
                          field->full_name(), limits.max_element_count));
    }
    if (field->message_type() == nullptr) {
      if (field->is_repeated() && type != Wire::WIRETYPE_FIXED32) {
        totals.value_count += added_count;
      }
      if (totals.value_count <= limits.max_value_count) return absl::OkStatus();
      return absl::InvalidArgumentError(absl::StrFormat(
          "%s exceeds the limit of %d elements in all lists together",
          field->full_name(), limits.max_value_count));
    }
    // Protobuf would merge the occurrences, and so their repeated fields.
    if (element_count > 1 && !field->is_repeated()) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "the message repeats the field %s", field->full_name()));
    }
    if (totals.message_count++ == limits.max_message_count) {
      return absl::InvalidArgumentError(
          absl::StrFormat("the message exceeds the limit of %d submessages",
                          limits.max_message_count));
    }
    Totals element_totals;
    const bool is_deferred = IsDeferred(*field, limits);
    totals.deferred_count += is_deferred ? 1 : 0;
    return CheckMessage(wire_field.payload, *field->message_type(), limits,
                        depth + 1, is_deferred ? element_totals : totals);
  });
}

absl::Status MergeBytes(std::string_view bytes,
                        google::protobuf::Message& message) {
  google::protobuf::io::CodedInputStream input(
      reinterpret_cast<const uint8_t*>(bytes.data()),
      static_cast<int>(bytes.size()));
  return message.MergeFromCodedStream(&input) ? absl::OkStatus()
                                              : MakeMalformedError();
}

// Stores the deferred elements as unknown fields, of which the checked `bytes`
// have no others.
absl::Status MergeWithDeferral(std::string_view bytes,
                               const ParsingLimits& limits,
                               google::protobuf::Message& message) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  return VisitFields(bytes, [&](const WireField& wire_field) {
    const FieldDescriptor* field =
        message.GetDescriptor()->FindFieldByNumber(wire_field.number);
    if (IsDeferred(*field, limits)) {
      *reflection.MutableUnknownFields(&message)->AddLengthDelimited(
          wire_field.number) = wire_field.payload;
      return absl::OkStatus();
    }
    if (field->message_type() == nullptr || field->is_repeated()) {
      return MergeBytes(wire_field.encoding, message);
    }
    return MergeWithDeferral(wire_field.payload, limits,
                             *reflection.MutableMessage(&message, field));
  });
}

}  // namespace

absl::Status ParseBoundedMessage(std::string_view bytes,
                                 const ParsingLimits& limits,
                                 google::protobuf::Message& message) {
  Totals totals;
  SIVF_RETURN_IF_ERROR(CheckMessage(bytes, *message.GetDescriptor(), limits,
                                    /*depth=*/0, totals));
  // Protobuf logs each string that is not UTF-8.
  const google::protobuf::LogSilencer silencer;
  if (totals.deferred_count > 0) {
    message.Clear();
    return MergeWithDeferral(bytes, limits, message);
  }
  if (message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return absl::OkStatus();
  }
  return MakeMalformedError();
}

absl::Status VisitDeferredElements(const google::protobuf::Message& message,
                                   google::protobuf::Message& element,
                                   absl::FunctionRef<absl::Status()> visit) {
  const google::protobuf::LogSilencer silencer;
  const google::protobuf::UnknownFieldSet& elements =
      message.GetReflection()->GetUnknownFields(message);
  for (int i = 0; i < elements.field_count(); ++i) {
    if (!element.ParseFromString(elements.field(i).length_delimited())) {
      return MakeMalformedError();
    }
    SIVF_RETURN_IF_ERROR(visit());
  }
  return absl::OkStatus();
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
