// The functions of request_decoding.h for searches and measurements of recall.

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <memory>
#include <set>
#include <string>
#include <utility>

#include "api/http/attribute_decoding.h"
#include "api/http/field_decoding.h"
#include "api/http/request_decoding.h"
#include "api/request_validation.h"
#include "base/quoted_text.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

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
        {"attributes",
         MakeAttributesDecoder(
             [state]() -> std::string& { return state->ignored_record; },
             kMaxStoredRecordBytes)}};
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

}  // namespace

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

}  // namespace sivf
