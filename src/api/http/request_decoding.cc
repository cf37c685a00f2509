#include "api/http/request_decoding.h"

#include <algorithm>
#include <charconv>
#include <chrono>
#include <cmath>
#include <cstdlib>
#include <cstring>
#include <limits>
#include <memory>
#include <set>
#include <string>
#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "api/http/attribute_decoding.h"
#include "api/http/json_decoder.h"
#include "api/request_validation.h"
#include "base/quoted_text.h"
#include "kernels/distance.h"
#include "metadata/manifest.h"
#include "metadata/transaction_edits.h"

namespace sivf {
namespace {

constexpr bool kRequired = true;
constexpr uint64_t kMaxUint32 = std::numeric_limits<uint32_t>::max();
constexpr uint64_t kMaxUint64 = std::numeric_limits<uint64_t>::max();

absl::Status DecodeObject(std::string_view body,
                          std::vector<JsonField> fields) {
  return DecodeJson(body, MakeObjectDecoder(std::move(fields)));
}

// Moves its arguments, which an initializer list would copy.
template <typename... Fields>
std::vector<JsonField> MakeFields(Fields... fields) {
  std::vector<JsonField> result;
  result.reserve(sizeof...(fields));
  (result.push_back(std::move(fields)), ...);
  return result;
}

// Appends the float32 nearest to the JSON number `text`.
absl::Status AppendComponent(std::string_view text,
                             std::vector<float>& values) {
  float value = 0;
  if (std::from_chars(text.begin(), text.end(), value).ec != std::errc()) {
    // from_chars does not distinguish underflow, which is valid, from overflow.
    value = std::strtof(std::string(text).c_str(), nullptr);
    if (std::isinf(value)) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "is %s, which is outside the range of float32", QuoteText(text)));
    }
  }
  values.push_back(value);
  return absl::OkStatus();
}

absl::Status AppendBase64Vector(std::string_view text,
                                RequestVectors& vectors) {
  std::string bytes;
  if (!absl::Base64Unescape({text.data(), text.size()}, &bytes)) {
    return absl::InvalidArgumentError(
        absl::StrFormat("is %s, which is not base64", QuoteText(text)));
  }
  const size_t size = bytes.size() / sizeof(float);
  if (bytes.size() % sizeof(float) != 0 || size == 0 || size > kMaxDimension) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "encodes %d bytes, expected 1 to %d float32 components of 4 bytes",
        bytes.size(), kMaxDimension));
  }
  const size_t offset = vectors.values.size();
  vectors.values.resize(offset + size);
  std::memcpy(&vectors.values[offset], bytes.data(), bytes.size());
  vectors.sizes.push_back(size);
  return absl::OkStatus();
}

JsonDecoder MakeVectorDecoder(RequestVectors& vectors) {
  JsonDecoder decoder =
      MakeArrayDecoder({.expected_type = "a number",
                        .decode_number =
                            [&vectors](std::string_view text) {
                              return AppendComponent(text, vectors.values);
                            }},
                       kMaxDimension);
  decoder.expected_type = "an array of numbers or a base64 string";
  decoder.finish_array = [&vectors](size_t size) {
    vectors.sizes.push_back(size);
    return absl::OkStatus();
  };
  decoder.decode_string = [&vectors](std::string_view text) {
    return AppendBase64Vector(text, vectors);
  };
  return decoder;
}

// Calls `store` with a uint64 that is written as a number or as a string.
template <typename Store>
JsonDecoder MakeUint64Decoder(Store store) {
  const auto decode = [store](std::string_view text) {
    SIVF_ASSIGN_OR_RETURN(const uint64_t value,
                          ParseInteger(text, 0, kMaxUint64));
    store(value);
    return absl::OkStatus();
  };
  return {.expected_type = "an integer or a decimal string",
          .decode_number = decode,
          .decode_string = decode};
}

JsonDecoder MakeIdDecoder(std::vector<RowId>& ids) {
  return MakeUint64Decoder([&ids](RowId id) { ids.push_back(id); });
}

JsonField MakeIdsField(std::vector<RowId>& ids) {
  return {"ids", MakeArrayDecoder(MakeIdDecoder(ids), kMaxRowsPerRequest),
          kRequired};
}

// Accepts two names, and stores whether the value is the second.
JsonDecoder MakeChoiceDecoder(bool& is_alternative,
                              std::string_view default_name,
                              std::string_view alternative_name) {
  return {.expected_type = "a string",
          .decode_string = [=, &is_alternative](std::string_view text) {
            is_alternative = text == alternative_name;
            if (is_alternative || text == default_name) return absl::OkStatus();
            return absl::InvalidArgumentError(
                absl::StrFormat("is %s, expected '%s' or '%s'", QuoteText(text),
                                default_name, alternative_name));
          }};
}

JsonDecoder MakeLayoutDecoder(std::optional<proto::Layout>& layout) {
  return {.expected_type = "a string",
          .decode_string = [&layout](std::string_view text) {
            bool is_row_range = false;
            SIVF_RETURN_IF_ERROR(
                MakeChoiceDecoder(is_row_range, "list_range", "row_range")
                    .decode_string(text));
            layout = is_row_range ? proto::LAYOUT_ROW_RANGE
                                  : proto::LAYOUT_LIST_RANGE;
            return absl::OkStatus();
          }};
}

JsonDecoder MakeMetricDecoder(Metric& metric) {
  return {.expected_type = "a string",
          .decode_string = [&metric](std::string_view text) {
            const absl::StatusOr<Metric> parsed = ParseMetric(text);
            if (!parsed.ok()) {
              return absl::InvalidArgumentError(absl::StrFormat(
                  "is %s, expected 'l2', 'cosine' or 'dot'", QuoteText(text)));
            }
            metric = *parsed;
            return absl::OkStatus();
          }};
}

JsonField MakeListCountField(uint32_t& list_count) {
  return {"list_count", MakeIntegerDecoder(list_count, 1, kMaxListCount)};
}

JsonField MakeTargetRecallField(std::optional<double>& target_recall) {
  const auto decode_number = [&target_recall](std::string_view text) {
    double value = 0;
    if (!absl::SimpleAtod(std::string(text), &value)) value = NAN;
    target_recall = value;
    return CheckTargetRecall(value);
  };
  return {"target_recall",
          {.expected_type = "a number", .decode_number = decode_number}};
}

JsonField MakeSegmentRowsField(uint32_t& segment_rows) {
  return {"segment_rows",
          MakeIntegerDecoder(segment_rows, kMinSegmentRows, kMaxSegmentRows)};
}

JsonField MakeReplicationFactorField(std::optional<uint32_t>& factor) {
  return {"replication_factor",
          MakeIntegerDecoder(factor, kMinReplicationFactor, kMaxUint32)};
}

JsonField MakeSessionIdField(std::optional<std::string>& session_id) {
  const auto decode = [&session_id](std::string_view text) {
    SIVF_RETURN_IF_ERROR(CheckSessionId(text));
    session_id = text;
    return absl::OkStatus();
  };
  return {"session_id", {.expected_type = "a string", .decode_string = decode}};
}

// Decodes a body that consists of `fields` and an optional write identity.
absl::Status DecodeWithIdentity(std::string_view body,
                                std::vector<JsonField> fields,
                                std::optional<WriteIdentity>& identity) {
  std::optional<std::string> session_id;
  std::optional<uint64_t> sequence_number;
  fields.push_back(MakeSessionIdField(session_id));
  fields.push_back({"sequence_number", MakeUint64Decoder([&](uint64_t value) {
                      sequence_number = value;
                    })});
  uint64_t nonce = 0;
  fields.push_back(
      {"nonce", MakeUint64Decoder([&](uint64_t value) { nonce = value; })});
  SIVF_RETURN_IF_ERROR(DecodeObject(body, std::move(fields)));
  if (session_id.has_value() && sequence_number.has_value()) {
    identity = {*std::move(session_id), *sequence_number, nonce};
  } else if (session_id.has_value() || sequence_number.has_value()) {
    return absl::InvalidArgumentError(
        "the request body has one of 'session_id' and 'sequence_number', "
        "expected both or neither");
  } else if (nonce != 0) {
    return absl::InvalidArgumentError(
        "nonce requires session_id and sequence_number");
  }
  return absl::OkStatus();
}

absl::Status DecodeWrite(std::string_view body, JsonField payload,
                         std::optional<WriteIdentity>& identity) {
  return DecodeWithIdentity(body, {std::move(payload)}, identity);
}

// `Destination` is assignable from a std::string.
template <typename Destination>
JsonDecoder MakeStringDecoder(Destination& destination) {
  return {.expected_type = "a string",
          .decode_string = [&destination](std::string_view text) {
            destination = std::string(text);
            return absl::OkStatus();
          }};
}

JsonField MakeNodeIdField(NodeId& node_id) {
  return {"node_id", MakeStringDecoder(node_id), kRequired};
}

// `Destination` is assignable from a double.
template <typename Destination>
JsonDecoder MakeDistanceDecoder(Destination& destination) {
  return {.expected_type = "a number",
          .decode_number = [&destination](std::string_view text) {
            destination = std::strtod(std::string(text).c_str(), nullptr);
            return absl::OkStatus();
          }};
}

// A hit of a response is a valid cursor, so its `attributes` are ignored. The
// decoder is created on first use, so that other searches do not pay for it.
JsonDecoder MakeCursorDecoder(std::optional<Hit>& cursor) {
  struct State {
    std::string ignored_record;
    std::vector<JsonField> fields;
    std::set<std::string_view> decoded_names;
  };
  const auto state = std::make_shared<State>();
  const auto begin_object = [state = state.get(), &cursor] {
    Hit& hit = cursor.emplace();
    state->fields = {
        {"distance", MakeDistanceDecoder(hit.distance)},
        {"id", MakeUint64Decoder([&hit](RowId id) { hit.id = id; })},
        {"attributes", MakeAttributesDecoder([state]() -> std::string& {
           return state->ignored_record;
         })}};
    return absl::OkStatus();
  };
  const auto decode_key =
      [state](std::string_view key) -> absl::StatusOr<const JsonDecoder*> {
    const auto field = std::ranges::find(state->fields, key, &JsonField::name);
    if (field != state->fields.end() &&
        state->decoded_names.insert(field->name).second) {
      return &field->decoder;
    }
    return absl::InvalidArgumentError(absl::StrFormat(
        "has the unknown or repeated field %s, expected: distance, id",
        QuoteText(key)));
  };
  const auto finish_object = [state = state.get()] {
    return state->decoded_names.contains("distance") &&
                   state->decoded_names.contains("id")
               ? absl::OkStatus()
               : absl::InvalidArgumentError("lacks 'distance' or 'id'");
  };
  return {.expected_type = "an object",
          .accepts_object = true,
          .decode_key = decode_key,
          .begin_object = begin_object,
          .finish_object = finish_object};
}

// Accepts a boolean or an array of names.
JsonDecoder MakeAttributeSelectionDecoder(SearchRequest& request) {
  auto& names = request.hit_options.attribute_names;
  JsonDecoder decoder = MakeArrayDecoder(
      {.expected_type = "a string",
       .decode_string =
           [&names](std::string_view name) {
             (names.has_value() ? *names : names.emplace()).emplace_back(name);
             return absl::OkStatus();
           }},
      kMaxAttributeCount);
  decoder.expected_type = "true, false or an array of names";
  decoder.decode_bool =
      MakeBoolDecoder(request.options.includes_attributes).decode_bool;
  decoder.finish_array = [&request, &names](size_t size) {
    if (size == 0) names.emplace();
    request.options.includes_attributes = true;
    return absl::OkStatus();
  };
  return decoder;
}

JsonField MakeVectorEncodingField(bool& is_base64) {
  return {"vector_encoding", MakeChoiceDecoder(is_base64, "numbers", "base64")};
}

JsonDecoder MakeTokenDecoder(std::string& destination) {
  return {.expected_type = "a string",
          .decode_string = [&destination](std::string_view text) {
            constexpr size_t kMaxTokenBytes = 256;
            if (text.empty() || text.size() > kMaxTokenBytes ||
                !std::ranges::all_of(text, absl::ascii_isgraph)) {
              return absl::InvalidArgumentError(absl::StrFormat(
                  "is %s, expected 1 to %d visible ASCII characters",
                  QuoteText(text), kMaxTokenBytes));
            }
            destination = text;
            return absl::OkStatus();
          }};
}

}  // namespace

absl::StatusOr<bool> DecodeSessionRequest(std::string_view body) {
  bool is_for_creation = false;
  SIVF_RETURN_IF_ERROR(
      DecodeObject(body, {{"for_creation", MakeBoolDecoder(is_for_creation)}}));
  return is_for_creation;
}

absl::StatusOr<NodeId> DecodeNodeSessionRequest(std::string_view body) {
  NodeId node_id;
  SIVF_RETURN_IF_ERROR(DecodeObject(body, {MakeNodeIdField(node_id)}));
  return node_id;
}

absl::StatusOr<proto::CollectionSettings> DecodeCreateRequest(
    std::string_view body, std::optional<std::string>* session_id,
    std::string* restore_token) {
  std::optional<std::string> decoded_session_id;
  std::string decoded_restore_token;
  uint32_t dimension = 0;
  Metric metric = Metric::kL2;
  std::optional<uint32_t> replication_factor;
  uint32_t list_count = 0;
  uint32_t segment_rows = 0;
  bool auto_compaction = true;
  std::optional<double> target_recall;
  std::optional<proto::Layout> layout;
  AttributeSchema attributes;
  SIVF_RETURN_IF_ERROR(DecodeObject(
      body, {{"dimension", MakeIntegerDecoder(dimension, 1, kMaxDimension),
              kRequired},
             {"metric", MakeMetricDecoder(metric)},
             MakeReplicationFactorField(replication_factor),
             {"attributes", MakeSchemaDecoder(attributes)},
             MakeListCountField(list_count),
             MakeSegmentRowsField(segment_rows),
             {"layout", MakeLayoutDecoder(layout)},
             MakeTargetRecallField(target_recall),
             {"auto_compaction", MakeBoolDecoder(auto_compaction)},
             MakeSessionIdField(decoded_session_id),
             {"restore_token", MakeTokenDecoder(decoded_restore_token)}}));
  if (!decoded_restore_token.empty() && !decoded_session_id.has_value()) {
    return absl::InvalidArgumentError("restore_token requires session_id");
  }
  if (session_id != nullptr) *session_id = std::move(decoded_session_id);
  if (restore_token != nullptr) {
    *restore_token = std::move(decoded_restore_token);
  }
  proto::CollectionSettings settings;
  settings.set_dimension(dimension);
  settings.set_metric(static_cast<proto::Metric>(metric));
  settings.set_replication_factor(replication_factor.value_or(0));
  settings.set_list_count(list_count);
  settings.set_segment_rows(segment_rows);
  settings.set_auto_compaction(auto_compaction);
  SetTargetRecall(target_recall.value_or(kDefaultTargetRecall), settings);
  *settings.mutable_attributes() = std::move(attributes);
  settings.set_layout(layout.value_or(proto::LAYOUT_LIST_RANGE));
  return settings;
}

absl::StatusOr<SettingsUpdate> DecodeUpdateRequest(std::string_view body) {
  SettingsUpdate update;
  std::optional<bool> is_restoring;
  SIVF_RETURN_IF_ERROR(DecodeWithIdentity(
      body,
      {{"auto_compaction", MakeBoolDecoder(update.auto_compaction)},
       {"layout", MakeLayoutDecoder(update.layout)},
       {"attributes", MakeSchemaDecoder(update.added_attributes)},
       {"restoring", MakeBoolDecoder(is_restoring)},
       MakeTargetRecallField(update.target_recall),
       MakeReplicationFactorField(update.replication_factor)},
      update.identity));
  if (is_restoring.value_or(false)) {
    return absl::InvalidArgumentError("restoring is true, expected false");
  }
  update.abandons_restore = is_restoring.has_value();
  return update;
}

absl::StatusOr<proto::NodeIntent> DecodeNodeStateRequest(
    std::string_view body) {
  proto::NodeIntent intent;
  std::optional<std::string> session_id;
  const auto decode_state = [&](std::string_view text) {
    proto::NodeIntent::State state{};
    if (!proto::NodeIntent::State_Parse(
            absl::AsciiStrToUpper(std::string(text)), &state)) {
      return absl::InvalidArgumentError(
          absl::StrFormat("is %s, expected 'active', 'draining' or 'removed'",
                          QuoteText(text)));
    }
    intent.set_state(state);
    return absl::OkStatus();
  };
  SIVF_RETURN_IF_ERROR(DecodeObject(
      body, {MakeNodeIdField(*intent.mutable_node_id()),
             {"state",
              {.expected_type = "a string", .decode_string = decode_state},
              kRequired},
             MakeSessionIdField(session_id)}));
  intent.set_session_id(session_id.value_or(""));
  return intent;
}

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

absl::StatusOr<AliasRequest> DecodeAliasRequest(std::string_view body) {
  AliasRequest request;
  SIVF_RETURN_IF_ERROR(DecodeObject(
      body,
      {{"collection", MakeStringDecoder(request.collection_name), kRequired},
       MakeSessionIdField(request.session_id)}));
  return request;
}

absl::StatusOr<SearchRequest> DecodeSearchRequest(std::string_view body,
                                                  bool is_batch) {
  SearchRequest request{
      .queries = {.field_name = is_batch ? "vectors[#]" : "vector"}};
  SearchOptions& options = request.options;
  JsonDecoder queries = MakeVectorDecoder(request.queries);
  if (is_batch) {
    queries = MakeArrayDecoder(std::move(queries), kMaxQueriesPerRequest);
  }
  uint64_t probe_count = 0;
  uint64_t timeout_ms = options.timeout / 1ms;
  HitOptions& hit_options = request.hit_options;
  std::vector<JsonField> fields = MakeFields(
      JsonField{is_batch ? "vectors" : "vector", std::move(queries), is_batch},
      JsonField{"k", MakeIntegerDecoder(options.k, 1, kMaxK)},
      JsonField{"nprobe", MakeIntegerDecoder(probe_count, 1, kMaxUint64)},
      JsonField{"timeout_ms",
                MakeIntegerDecoder(timeout_ms, 1, kMaxSearchTimeout / 1ms)},
      JsonField{"allow_partial", MakeBoolDecoder(options.allow_partial)},
      JsonField{"routing", MakeChoiceDecoder(options.force_per_segment_routing,
                                             "auto", "per_segment")},
      JsonField{"precision",
                MakeChoiceDecoder(options.is_exact, "quantized", "exact")},
      JsonField{"filter", MakeFilterDecoder(request.filter)},
      JsonField{"include_attributes", MakeAttributeSelectionDecoder(request)},
      JsonField{"group_by", MakeStringDecoder(hit_options.group_by)},
      JsonField{"search_after", MakeCursorDecoder(hit_options.search_after)},
      JsonField{"max_distance", MakeDistanceDecoder(hit_options.max_distance)},
      JsonField{"id",
                MakeUint64Decoder([&](RowId id) { hit_options.row_id = id; })});
  if (is_batch) fields.pop_back();  // A batch has no "id".
  SIVF_RETURN_IF_ERROR(DecodeObject(body, std::move(fields)));
  if (!is_batch && request.queries.sizes.empty() &&
      !hit_options.row_id.has_value()) {
    return absl::InvalidArgumentError(
        "the request body lacks the required field 'vector', or 'id' instead");
  }
  SIVF_RETURN_IF_ERROR(CheckSearchRequest(request));
  options.probe_count = std::min<uint64_t>(probe_count, kMaxListCount);
  options.timeout = std::chrono::milliseconds(timeout_ms);
  return request;
}

absl::StatusOr<JobRequest> DecodeCompactRequest(std::string_view body) {
  JobRequest request;
  SIVF_RETURN_IF_ERROR(
      DecodeWithIdentity(body,
                         {{"full", MakeBoolDecoder(request.is_full)},
                          {"wait", MakeBoolDecoder(request.waits)}},
                         request.identity));
  return request;
}

absl::StatusOr<JobRequest> DecodeTrainRequest(std::string_view body) {
  JobRequest request;
  SIVF_RETURN_IF_ERROR(
      DecodeWithIdentity(body,
                         {MakeListCountField(request.list_count),
                          {"wait", MakeBoolDecoder(request.waits)}},
                         request.identity));
  return request;
}

absl::StatusOr<ImportConditions> DecodeImportRequest(std::string_view body) {
  ImportConditions conditions;
  SIVF_RETURN_IF_ERROR(DecodeObject(
      body,
      {{"require_unwritten", MakeBoolDecoder(conditions.requires_unwritten)},
       {"require_empty", MakeBoolDecoder(conditions.requires_empty)},
       {"restore_token", MakeTokenDecoder(conditions.restore_token)},
       {"rank_job_id", MakeTokenDecoder(conditions.rank_job_id)},
       {"idle_timeout_ms",
        MakeIntegerDecoder(conditions.idle_timeout_ms, 1s / 1ms,
                           kMaxUploadTimeout / 1ms)}}));
  return conditions;
}

absl::StatusOr<ImportOptions> DecodeCommitRequest(std::string_view body) {
  constexpr uint64_t kMaxTrainedRowCount = uint64_t{1} << 53;
  ImportOptions options;
  SIVF_RETURN_IF_ERROR(DecodeObject(
      body, {{"part_count",
              MakeIntegerDecoder(options.part_count, 0, kMaxUint32), kRequired},
             {"centroid_part_count",
              MakeIntegerDecoder(options.centroid_part_count, 0, kMaxUint32)},
             MakeListCountField(options.list_count),
             {"trained_row_count", MakeIntegerDecoder(options.trained_row_count,
                                                      0, kMaxTrainedRowCount)},
             MakeSegmentRowsField(options.segment_rows)}));
  if (options.part_count == 0 && options.centroid_part_count == 0) {
    return absl::InvalidArgumentError(
        "part_count is 0, expected at least 1 in an import without centroids");
  }
  return options;
}

absl::StatusOr<proto::BackupOptions> DecodeBackupRequest(
    std::string_view body) {
  uint32_t idle_timeout_ms = kDefaultBackupTimeout / 1ms;
  uint32_t part_rows = kMaxUint32;
  SIVF_RETURN_IF_ERROR(DecodeObject(
      body, {{"idle_timeout_ms", MakeIntegerDecoder(idle_timeout_ms, 1s / 1ms,
                                                    kMaxBackupTimeout / 1ms)},
             {"part_rows", MakeIntegerDecoder(part_rows, 1, kMaxUint32)}}));
  proto::BackupOptions options;
  options.set_idle_timeout_ms(idle_timeout_ms);
  options.set_part_rows(part_rows);
  return options;
}

absl::StatusOr<RecallRequest> DecodeRecallRequest(std::string_view body) {
  RecallRequest request{.queries = {.field_name = "vectors[#]"}};
  std::optional<uint32_t> query_count;
  SIVF_RETURN_IF_ERROR(DecodeObject(
      body,
      {{"vectors", MakeArrayDecoder(MakeVectorDecoder(request.queries),
                                    kMaxQueriesPerRequest)},
       {"query_count",
        MakeIntegerDecoder(query_count, 1, kMaxQueriesPerRequest)},
       {"k", MakeIntegerDecoder(request.k, 1, kMaxRecallK)},
       {"nprobe", MakeIntegerDecoder(request.probe_count, 1, kMaxListCount)}}));
  if (query_count.has_value() && !request.queries.sizes.empty()) {
    return absl::InvalidArgumentError(
        "the request body has 'vectors' and 'query_count', expected at most "
        "one");
  }
  request.query_count = query_count.value_or(request.query_count);
  return request;
}

absl::StatusOr<bool> DecodeRecoverRequest(std::string_view body) {
  bool are_nodes_stopped = false;
  bool accepts_data_loss = false;
  SIVF_RETURN_IF_ERROR(DecodeObject(
      body, {{"accept_data_loss", MakeBoolDecoder(accepts_data_loss)},
             {"nodes_are_stopped", MakeBoolDecoder(are_nodes_stopped)}}));
  if (accepts_data_loss) return are_nodes_stopped;
  return absl::InvalidArgumentError(
      "accept_data_loss is false or absent, expected true, because recovery "
      "may discard acknowledged writes");
}

absl::StatusOr<std::optional<std::string>> DecodeDropRequest(
    std::string_view body) {
  std::optional<std::string> session_id;
  SIVF_RETURN_IF_ERROR(DecodeObject(body, {MakeSessionIdField(session_id)}));
  return session_id;
}

absl::Status DecodeEmptyRequest(std::string_view body) {
  return DecodeObject(body, {});
}

}  // namespace sivf
