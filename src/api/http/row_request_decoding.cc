// The functions of request_decoding.h for the calls that write and read rows.

#include <string>
#include <utility>

#include "api/http/attribute_decoding.h"
#include "api/http/field_decoding.h"
#include "api/http/request_decoding.h"
#include "api/request_validation.h"

namespace sivf {
namespace {

JsonDecoder MakeIdDecoder(std::vector<RowId>& ids) {
  return MakeUint64Decoder([&ids](RowId id) { ids.push_back(id); });
}

JsonField MakeIdsField(std::vector<RowId>& ids) {
  return {"ids", MakeArrayDecoder(MakeIdDecoder(ids), kMaxRowsPerRequest),
          kRequired};
}

absl::Status DecodeWrite(std::string_view body, JsonField payload,
                         std::optional<WriteIdentity>& identity) {
  return DecodeWithIdentity(body, {std::move(payload)}, identity);
}

JsonField MakeVectorEncodingField(bool& is_base64) {
  return {"vector_encoding", MakeChoiceDecoder(is_base64, "numbers", "base64")};
}

}  // namespace

absl::StatusOr<WriteRequest> DecodeUpsertRequest(std::string_view body) {
  WriteRequest request{.vectors = {.field_name = "rows[#].vector"}};
  size_t row_count = 0;
  const auto get_attribute_record = [&]() -> std::string& {
    request.vectors.attribute_records.resize(row_count);
    return request.vectors.attribute_records.back();
  };
  JsonDecoder row = MakeObjectDecoder(
      {{"id", MakeIdDecoder(request.ids), kRequired},
       {"vector", MakeVectorDecoder(request.vectors), kRequired},
       {"attributes", MakeAttributesDecoder(get_attribute_record)}});
  row.begin_object = [&row_count] {
    ++row_count;
    return absl::OkStatus();
  };
  SIVF_RETURN_IF_ERROR(DecodeWrite(
      body,
      {"rows", MakeArrayDecoder(std::move(row), kMaxRowsPerRequest), kRequired},
      request.identity));
  return request;
}

absl::StatusOr<WriteRequest> DecodeDeleteRequest(std::string_view body) {
  WriteRequest request;
  bool has_ids = false;
  JsonDecoder ids = MakeIdsField(request.ids).decoder;
  ids.finish_array = [&has_ids](size_t /*size*/) {
    has_ids = true;
    return absl::OkStatus();
  };
  std::optional<FilterExpression> filter;
  SIVF_RETURN_IF_ERROR(DecodeWithIdentity(
      body,
      MakeFields(JsonField{"ids", std::move(ids)},
                 JsonField{"filter", MakeFilterDecoder(filter)}),
      request.identity));
  if (has_ids == filter.has_value()) {
    return absl::InvalidArgumentError(
        has_ids ? "the request body has 'ids' and 'filter', expected only one"
                : "the request body lacks the required field 'ids', or "
                  "'filter' instead");
  }
  if (!has_ids) request.edit = EditRequest{.filter = std::move(filter)};
  return request;
}

absl::StatusOr<WriteRequest> DecodeRowUpdateRequest(std::string_view body) {
  WriteRequest request;
  EditRequest& edit = request.edit.emplace();
  JsonDecoder patch = MakePatchDecoder(
      [&edit]() -> std::string& { return edit.patches.back(); });
  patch.begin_object = [&edit] {
    edit.patches.emplace_back();
    return absl::OkStatus();
  };
  JsonDecoder rows = MakeArrayDecoder(
      MakeObjectDecoder({{"id", MakeIdDecoder(edit.ids), kRequired},
                         {"attributes", patch, kRequired}}),
      kMaxRowsPerRequest);
  bool has_rows = false;
  rows.finish_array = [&has_rows](size_t /*size*/) {
    has_rows = true;
    return absl::OkStatus();
  };
  SIVF_RETURN_IF_ERROR(DecodeWithIdentity(
      body,
      MakeFields(JsonField{"rows", std::move(rows)},
                 JsonField{"filter", MakeFilterDecoder(edit.filter)},
                 JsonField{"attributes", std::move(patch)}),
      request.identity));
  const bool has_attributes = edit.patches.size() > edit.ids.size();
  if (has_rows == edit.filter.has_value() || has_rows == has_attributes) {
    return absl::InvalidArgumentError(
        "the request body has another combination of fields, expected either "
        "'rows', or 'filter' and 'attributes'");
  }
  return request;
}

absl::StatusOr<GetRowsRequest> DecodeGetRequest(std::string_view body) {
  GetRowsRequest request;
  SIVF_RETURN_IF_ERROR(DecodeObject(
      body,
      {MakeIdsField(request.ids), MakeVectorEncodingField(request.is_base64)}));
  return request;
}

absl::StatusOr<std::optional<FilterExpression>> DecodeCountRequest(
    std::string_view body) {
  std::optional<FilterExpression> filter;
  SIVF_RETURN_IF_ERROR(
      DecodeObject(body, {{"filter", MakeFilterDecoder(filter)}}));
  return filter;
}

absl::StatusOr<ScanRequest> DecodeScanRequest(std::string_view body,
                                              bool& is_base64) {
  ScanRequest request;
  SIVF_RETURN_IF_ERROR(DecodeObject(
      body,
      {{"filter", MakeFilterDecoder(request.filter)},
       {"after_id",
        MakeUint64Decoder([&](RowId id) { request.after_id = id; })},
       {"limit", MakeIntegerDecoder(request.limit, 1, kMaxRowsPerRequest)},
       {"include_vectors", MakeBoolDecoder(request.includes_vectors)},
       MakeVectorEncodingField(is_base64)}));
  return request;
}

}  // namespace sivf
