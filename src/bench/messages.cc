#include "bench/messages.h"

#include <array>
#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <stdexcept>
#include <utility>

#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "base/bytes.h"
#include "base/quoted_text.h"
#include "client/cluster_client.h"
#include "client/write_nonce.h"

namespace sivf {
namespace {

namespace json = boost::json;

// The server clamps `nprobe` to the list count.
constexpr uint32_t kAllLists = 1 << 20;

constexpr uint64_t kWideProbeCountFactor = 16;
constexpr size_t kWideHitCount = 4 * kHitCount;

// A search response is parsed without a heap allocation.
constexpr size_t kParseBufferBytes = size_t{16} << 10;

std::string EncodeVector(std::span<const float> vector) {
  const std::string_view bytes = ViewAsBytes(vector);
  return absl::Base64Escape({bytes.data(), bytes.size()});
}

std::vector<float> GenerateWrittenVector(const SyntheticDataset& dataset,
                                         RowId id) {
  return dataset.GenerateRow(
      RowVersion{.id = id, .is_written = true}.GetDatasetId());
}

std::string EncodeWrittenRow(const SyntheticDataset& dataset, RowId id) {
  return absl::StrFormat(R"({"id":%d,"vector":"%s"})", id,
                         EncodeVector(GenerateWrittenVector(dataset, id)));
}

// Throws, as Boost.JSON's accessors do, unless `value` is an integer.
uint64_t ConvertToInteger(const json::value& value) {
  const json::string* text = value.if_string();
  if (text == nullptr) return value.to_number<uint64_t>();
  uint64_t integer = 0;
  if (!absl::SimpleAtoi({text->data(), text->size()}, &integer)) {
    throw std::invalid_argument("a string is not a decimal integer");
  }
  return integer;
}

// Returns the result of `convert` for the parsed `body`, unless either throws.
template <typename Function>
absl::StatusOr<std::invoke_result_t<Function, json::value>> ConvertResponse(
    std::string_view body, Function convert) {
  std::array<unsigned char, kParseBufferBytes> buffer;
  json::monotonic_resource memory(buffer.data(), buffer.size());
  try {
    return convert(json::parse(body, &memory));
  } catch (const std::exception& error) {
    return absl::DataLossError(absl::StrFormat("malformed response %s: %s",
                                               QuoteText(body), error.what()));
  }
}

}  // namespace

RequestFactory::RequestFactory(std::string collection_name)
    : collection_name_(std::move(collection_name)),
      path_(*MakeCollectionPath(collection_name_)) {}

HttpRequest RequestFactory::CreateDescribeRequest() const {
  return {.method = "GET", .target = path_};
}

HttpRequest RequestFactory::CreateSessionRequest() const {
  return CreatePostRequest("sessions", "{}");
}

HttpRequest RequestFactory::CreateGetRequest(std::span<const RowId> ids) const {
  return CreatePostRequest(
      "get", absl::StrFormat(R"({"ids":[%s]})", absl::StrJoin(ids, ",")));
}

HttpRequest RequestFactory::CreateSearchRequest(
    std::span<const float> query) const {
  return CreatePostRequest("search",
                           absl::StrCat(R"({"k":)", kHitCount, R"(,"vector":")",
                                        EncodeVector(query), R"("})"));
}

HttpRequest RequestFactory::CreateWideSearchRequest(
    std::span<const float> query, uint64_t default_probe_count) const {
  const uint64_t probe_count = std::clamp<uint64_t>(
      kWideProbeCountFactor * default_probe_count, 1, kAllLists);
  return CreatePostRequest(
      "search",
      absl::StrFormat(R"({"k":%d,"nprobe":%d,"timeout_ms":%d,"vector":"%s"})",
                      kWideHitCount, probe_count, kExactSearchTimeout / 1ms,
                      EncodeVector(query)));
}

HttpRequest RequestFactory::CreateExactSearchRequest(
    std::span<const float> query) const {
  return CreatePostRequest(
      "search", absl::StrFormat(R"({"k":%d,"precision":"exact","nprobe":%d,)"
                                R"("timeout_ms":%d,"vector":"%s"})",
                                kHitCount, kAllLists, kExactSearchTimeout / 1ms,
                                EncodeVector(query)));
}

HttpRequest RequestFactory::CreateWriteRequest(const SyntheticDataset& dataset,
                                               PlannedWrite write,
                                               std::string_view session_id,
                                               uint64_t sequence_number) const {
  const std::string identity =
      absl::StrFormat(R"("session_id":%s,"sequence_number":%d,"nonce":"%d")",
                      json::serialize(json::string_view(session_id)),
                      sequence_number, GenerateWriteNonce());
  if (write.kind == WriteKind::kDelete) {
    return CreatePostRequest(
        "delete", absl::StrFormat(R"({%s,"ids":[%d]})", identity, write.id));
  }
  return CreatePostRequest(
      "upsert", absl::StrFormat(R"({%s,"rows":[%s]})", identity,
                                EncodeWrittenRow(dataset, write.id)));
}

HttpRequest RequestFactory::CreateBulkDeleteRequest(
    std::span<const RowId> ids) const {
  return CreatePostRequest("delete", CreateGetRequest(ids).body);
}

HttpRequest RequestFactory::CreateBulkUpsertRequest(
    const SyntheticDataset& dataset, std::span<const RowId> ids) const {
  const std::string rows =
      absl::StrJoin(ids, ",", [&](std::string* text, RowId id) {
        *text += EncodeWrittenRow(dataset, id);
      });
  return CreatePostRequest("upsert", absl::StrFormat(R"({"rows":[%s]})", rows));
}

HttpRequest RequestFactory::CreateDisableCompactionRequest() const {
  return {.method = "PATCH",
          .target = path_,
          .body = R"({"auto_compaction":false})"};
}

v1::StreamRequest RequestFactory::CreateSearchMessage(
    std::span<const float> query) const {
  v1::StreamRequest request;
  v1::SearchRequest& search = *request.mutable_search();
  search.set_collection(collection_name_);
  search.mutable_vector()->Add(query.begin(), query.end());
  search.mutable_options()->set_k(kHitCount);
  return request;
}

v1::StreamRequest RequestFactory::CreateWriteMessage(
    const SyntheticDataset& dataset, PlannedWrite write,
    std::string_view session_id, uint64_t sequence_number) const {
  const auto set_common_fields = [&](auto* message) {
    message->set_collection(collection_name_);
    message->mutable_identity()->set_session_id(std::string(session_id));
    message->mutable_identity()->set_sequence_number(sequence_number);
    message->mutable_identity()->set_nonce(GenerateWriteNonce());
  };
  v1::StreamRequest request;
  if (write.kind == WriteKind::kDelete) {
    set_common_fields(request.mutable_delete_());
    request.mutable_delete_()->add_ids(write.id);
    return request;
  }
  set_common_fields(request.mutable_upsert());
  v1::Row& row = *request.mutable_upsert()->add_rows();
  row.set_id(write.id);
  const std::vector<float> vector = GenerateWrittenVector(dataset, write.id);
  row.mutable_vector()->Add(vector.begin(), vector.end());
  return request;
}

HttpRequest RequestFactory::CreatePostRequest(std::string_view call,
                                              std::string body) const {
  return {.method = "POST",
          .target = absl::StrFormat("%s/%s", path_, call),
          .body = std::move(body)};
}

absl::StatusOr<Answer> ParseAnswer(const v1::StreamResponse& response) {
  const v1::SearchResponse& search = response.search();
  if (!search.has_stats() || search.ids_size() != search.distances_size()) {
    return absl::DataLossError("malformed response " +
                               QuoteText(response.ShortDebugString()));
  }
  Answer answer = {
      .hits = std::vector<AnswerHit>(search.ids_size()),
      .is_partial = search.partial() || !search.missing_segment_ids().empty(),
      .snapshot_version = search.snapshot_version(),
      .probe_count = search.stats().nprobe(),
      .scanned_row_count = search.stats().scanned_row_count(),
      .tail_row_count = search.stats().tail_row_count(),
      .worker_count = search.stats().worker_count()};
  for (int i = 0; i < search.ids_size(); ++i) {
    answer.hits[i] = {search.ids(i), search.distances(i)};
  }
  return answer;
}

absl::StatusOr<Answer> ParseAnswer(std::string_view body) {
  return ConvertResponse(body, [](const json::value& response) {
    const json::value& stats = response.at("stats");
    Answer answer = {
        .is_partial = response.at("partial").as_bool() ||
                      !response.at("missing_segment_ids").as_array().empty(),
        .snapshot_version = ConvertToInteger(response.at("snapshot_version")),
        .probe_count = ConvertToInteger(stats.at("nprobe")),
        .scanned_row_count = ConvertToInteger(stats.at("scanned_row_count")),
        .tail_row_count = ConvertToInteger(stats.at("tail_row_count")),
        .worker_count = ConvertToInteger(stats.at("worker_count"))};
    answer.hits.reserve(kHitCount);
    for (const json::value& hit : response.at("hits").as_array()) {
      answer.hits.push_back({ConvertToInteger(hit.at("id")),
                             hit.at("distance").to_number<double>()});
    }
    return answer;
  });
}

absl::StatusOr<std::vector<RowId>> ParseRowIds(std::string_view body) {
  return ConvertResponse(body, [](const json::value& response) {
    std::vector<RowId> ids;
    for (const json::value& row : response.at("rows").as_array()) {
      ids.push_back(ConvertToInteger(row.at("id")));
    }
    return ids;
  });
}

absl::StatusOr<std::string> ParseSessionId(std::string_view body) {
  return ConvertResponse(body, [](const json::value& response) {
    return std::string(response.at("session_id").as_string());
  });
}

absl::StatusOr<uint64_t> ParseIntegerField(std::string_view body,
                                           std::string_view name) {
  return ConvertResponse(body, [&](const json::value& response) {
    return ConvertToInteger(response.at(name));
  });
}

}  // namespace sivf
