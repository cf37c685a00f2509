// The attributes that a collection declares, and the checks against them. Error
// messages continue a sentence whose subject is a part of the request.

#pragma once

#include <array>
#include <cstddef>
#include <string>
#include <string_view>

#include "attributes/record.h"
#include "base/status.h"

namespace sivf {

inline constexpr size_t kMaxAttributeCount = 64;

// No row of any schema is larger. It is the limit of an imported row, so that a
// backup of rows that updates have enlarged can be restored.
inline constexpr size_t kMaxStoredRecordBytes =
    kMaxAttributeCount *
    (kAttributeHeaderBytes + kMaxAttributeNameBytes + kMaxAttributeRecordBytes);

// By proto::AttributeType.
inline constexpr std::array<std::string_view, 8> kAttributeTypeNames = {
    "keyword", "float",     "integer",   "bool",
    "float32", "timestamp", "keyword[]", "integer[]"};

// Ordered by name, so that equal declarations compare equal.
using AttributeSchema =
    google::protobuf::RepeatedPtrField<proto::AttributeField>;

// Returns InvalidArgument for an unknown type, an invalid or repeated name, or
// too many attributes.
absl::Status DeclareAttribute(std::string_view name, std::string_view type_name,
                              AttributeSchema& schema);

// Declares those of `added` that `schema` lacks. Returns AlreadyExists if it
// has one with another type; `schema` is then unspecified. The message of an
// error is a whole sentence.
absl::Status ExtendSchema(const AttributeSchema& added,
                          AttributeSchema& schema);

absl::StatusOr<const proto::AttributeField*> FindAttributeField(
    const AttributeSchema& schema, std::string_view name);

// Returns an integer if `number` is integral and below 2^53. Requires that it
// is not the rounding of a fraction.
AttributeValue MakeExactNumber(double number);

// Returns the key of `value` in the type of `field`. Rows and filters are
// rounded only here. An integer is valid for a float or float32 field. A float
// is invalid for an integer field, because it may be rounded.
absl::StatusOr<std::string> ConvertToKey(const proto::AttributeField& field,
                                         const AttributeValue& value);

// The same for a filter's operand, which for an array is one element.
absl::StatusOr<std::string> ConvertOperandToKey(
    const proto::AttributeField& field, const AttributeValue& value);

// Orders the attributes of `record` by name and converts them to their declared
// types. Its errors begin with ".NAME", which extends the path of the record.
absl::Status NormalizeAttributeRecord(
    const AttributeSchema& schema, std::string& record,
    size_t max_record_bytes = kMaxAttributeRecordBytes);

// Raises each `max_added_bytes` to that attribute's size in `record`, which may
// be a patch. Returns whether one has changed.
bool RaiseMaxAddedBytes(std::string_view record, AttributeSchema& schema);

// Returns a bound on the size of a stored record; 0 for an empty schema. Each
// of its attributes is from one record within kMaxAttributeRecordBytes, or is
// covered by `max_added_bytes`.
size_t GetMaxAttributeRecordBytes(const AttributeSchema& schema);

// Returns the bound that follows from the names and types alone.
size_t GetMaxDeclaredRecordBytes(const AttributeSchema& schema);

}  // namespace sivf
