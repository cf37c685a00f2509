// The JSON form of attribute declarations, attributes and filters. The decoders
// retain references to their destinations, and check what does not depend on
// the collection's schema.

#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "api/http/json_decoder.h"
#include "attributes/filter.h"
#include "attributes/schema.h"
#include "kernels/matrix.h"

namespace sivf {

JsonDecoder MakeSchemaDecoder(AttributeSchema& schema);

// Decodes one row's attributes into the record that `get_record` returns.
JsonDecoder MakeAttributesDecoder(
    std::function<std::string&()> get_record,
    size_t max_record_bytes = kMaxAttributeRecordBytes);

// The same for a patch, in which null removes an attribute.
JsonDecoder MakePatchDecoder(std::function<std::string&()> get_patch);

JsonDecoder MakeFilterDecoder(std::optional<FilterExpression>& filter);

// Returns the records of a JSON array of `row_count` attribute objects.
// They are stored rows, so each may have kMaxStoredRecordBytes.
absl::StatusOr<std::vector<std::string>> DecodeAttributeArray(
    std::string_view text, size_t row_count);

// Decodes a nonempty part of an import or backup; see formats/import_part.h.
absl::StatusOr<RowBatch> DecodePartWithAttributes(std::string_view bytes,
                                                  bool has_ids);

}  // namespace sivf
