#include "api/http/response_encoding.h"

#include <algorithm>
#include <array>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>
#include <boost/json/value_from.hpp>
#include <charconv>
#include <chrono>
#include <cmath>
#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "attributes/schema.h"
#include "base/bytes.h"
#include "formats/import_part.h"
#include "kernels/distance.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

namespace json = boost::json;

// Search results and rows are appended directly to the body, because they are
// frequent or large. The other responses use Boost.JSON's document.

constexpr size_t kMaxNumberBytes = 24;  // As in -2.2250738585072014e-308.

void AppendPiece(std::string& body, std::string_view text) { body += text; }

// Appends the shortest text that parses to the finite `number`.
template <typename Number>
  requires std::is_arithmetic_v<Number>
void AppendPiece(std::string& body, Number number) {
  std::array<char, kMaxNumberBytes> text;
  const char* end = std::to_chars(text.begin(), text.end(), number).ptr;
  body.append(text.data(), end - text.data());
}

template <typename... Pieces>
void Append(std::string& body, const Pieces&... pieces) {
  (AppendPiece(body, pieces), ...);
}

// Appends an array, calling `append_element` with each index.
template <typename Function>
void AppendArray(std::string& body, size_t size, Function append_element) {
  body += '[';
  for (size_t i = 0; i < size; ++i) {
    if (i > 0) body += ',';
    append_element(i);
  }
  body += ']';
}

// Appends `number` with a fraction or an exponent, because
// a parser that reads "-0" as an integer loses the sign.
void AppendFloat(std::string& body, double number) {
  const size_t offset = body.size();
  Append(body, number);
  if (number == std::trunc(number) && body.find('e', offset) == body.npos) {
    body += ".0";
  }
}

void AppendValue(std::string& body, std::string_view text) {
  body += json::serialize(json::string_view(text));
}
void AppendValue(std::string& body, double number) {
  AppendFloat(body, number);
}
void AppendValue(std::string& body, int64_t number) { Append(body, number); }
void AppendValue(std::string& body, bool value) {
  body += value ? "true" : "false";
}

template <typename Element>
void AppendValue(std::string& body, const std::vector<Element>& elements) {
  AppendArray(body, elements.size(),
              [&](size_t i) { AppendValue(body, elements[i]); });
}

void AppendAttributeObject(std::string& body, std::string_view record) {
  body += '{';
  for (std::string_view separator;
       const std::optional<Attribute> attribute = TakeAttribute(record);) {
    body += std::exchange(separator, ",");
    AppendValue(body, attribute->name);
    body += ':';
    std::visit([&](const auto& value) { AppendValue(body, value); },
               attribute->DecodeValue());
  }
  body += '}';
}

// Appends the member "attributes" to an object that has others.
void AppendAttributes(std::string& body, std::string_view record) {
  body += R"(,"attributes":)";
  AppendAttributeObject(body, record);
}

void AppendVector(std::string& body, std::span<const float> vector,
                  bool is_base64) {
  if (is_base64) {
    const std::string_view bytes = ViewAsBytes(vector);
    Append(body, "\"", absl::Base64Escape({bytes.data(), bytes.size()}), "\"");
  } else {
    AppendArray(body, vector.size(),
                [&](size_t i) { AppendFloat(body, vector[i]); });
  }
}

// Omits the vectors of `rows` that have no values.
void AppendRows(std::string& body, const RowBatch& rows, bool is_base64) {
  AppendArray(body, rows.ids.size(), [&](size_t row_index) {
    Append(body, R"({"id":")", rows.ids[row_index], "\"");
    if (!rows.values.empty()) {
      body += R"(,"vector":)";
      AppendVector(body, rows.GetVectors().GetRow(row_index), is_base64);
    }
    AppendAttributes(body,
                     GetAttributeRecord(rows.attribute_records, row_index));
    body += '}';
  });
}

void AppendCollectionId(std::string& body, CollectionId collection_id) {
  Append(body, R"(,"collection_id":")", FormatCollectionId(collection_id),
         "\"");
}

void AppendSearchResult(std::string& body, const SearchResult& result,
                        Duration server_time) {
  Append(body, R"({"hits":)");
  AppendArray(body, result.hits.size(), [&](size_t i) {
    Append(body, R"({"id":")", result.hits[i].id, R"(","distance":)");
    AppendFloat(body, result.hits[i].distance);
    if (!result.attribute_records.empty()) {
      AppendAttributes(body, result.attribute_records[i]);
    }
    body += '}';
  });
  const std::vector<SegmentId>& missing_ids = result.missing_segment_ids;
  Append(body, R"(,"partial":)", missing_ids.empty() ? "false" : "true",
         R"(,"missing_segment_ids":)");
  AppendArray(body, missing_ids.size(),
              [&](size_t i) { Append(body, "\"", missing_ids[i], "\""); });
  AppendCollectionId(body, result.collection_id);
  const SearchStats& stats = result.stats;
  Append(body, R"(,"snapshot_version":")", result.snapshot_version);
  Append(body, R"(","routing":")",
         result.is_routing_shared ? "shared" : "per_segment");
  Append(body, R"(","stats":{"nprobe":)", stats.probe_count);
  Append(body, R"(,"routing_count":)", stats.routing_count);
  Append(body, R"(,"segment_count":)", stats.segment_count);
  Append(body, R"(,"worker_count":)", stats.worker_count);
  Append(body, R"(,"scanned_row_count":)", stats.scanned_row_count);
  Append(body, R"(,"tail_row_count":)", stats.tail_row_count);
  Append(body, R"(,"recall_unaudited":)",
         stats.is_recall_unaudited ? "true" : "false");
  Append(body, R"(,"server_time_ms":)");
  AppendFloat(body,
              std::chrono::duration<double, std::milli>(server_time).count());
  body += "}}";
}

size_t EstimateEncodedBytes(const SearchResult& result) {
  constexpr size_t kBytesBesideHits = 360;
  constexpr size_t kBytesPerHit = 56;
  return kBytesBesideHits + (result.hits.size() * kBytesPerHit);
}

template <typename Range, typename Function>
json::array ConvertArray(const Range& values, Function convert) {
  json::array array;
  for (const auto& value : values) array.emplace_back(convert(value));
  return array;
}

json::array ConvertStrings(const std::vector<std::string>& values) {
  return json::array(values.begin(), values.end());
}

json::array ConvertSegmentIds(const std::vector<SegmentId>& ids) {
  return ConvertArray(ids, [](SegmentId id) { return std::to_string(id); });
}

// 0 stands for a value that is chosen later.
json::value ConvertZeroToNull(uint32_t value) {
  return value == 0 ? json::value() : json::value(value);
}

json::object ConvertError(const absl::Status& error) {
  json::object object = {{"code", absl::StatusCodeToString(error.code())},
                         {"retryable", IsRetryable(error.code())},
                         {"message", json::string_view(GetMessage(error))}};
  const std::vector<SegmentId> missing_ids = GetMissingSegmentIds(error);
  if (!missing_ids.empty()) {
    object["missing_segment_ids"] = ConvertSegmentIds(missing_ids);
  }
  return object;
}

json::object ConvertSchema(const AttributeSchema& schema) {
  json::object object;
  for (const proto::AttributeField& field : schema) {
    object[field.name()] = kAttributeTypeNames[field.type()];
  }
  return object;
}

json::object ConvertSettings(const proto::CollectionSettings& settings) {
  return {
      {"dimension", settings.dimension()},
      {"metric", json::string_view(
                     GetMetricName(static_cast<Metric>(settings.metric())))},
      {"replication_factor", settings.replication_factor()},
      {"attributes", ConvertSchema(settings.attributes())},
      {"list_count", ConvertZeroToNull(settings.list_count())},
      {"segment_rows", settings.segment_rows()},
      {"auto_compaction", settings.auto_compaction()},
      {"target_recall", GetTargetRecall(settings)},
      {"layout", settings.layout() == proto::LAYOUT_ROW_RANGE ? "row_range"
                                                              : "list_range"}};
}

json::object ConvertMeasuredRecall(const MeasuredRecall& recall) {
  return {{"mean_recall", recall.sample_count == 0
                              ? json::value()
                              : json::value(recall.mean_recall)},
          {"sample_count", recall.sample_count},
          {"miss_factor", recall.miss_factor}};
}

json::object ConvertSegment(const SegmentDescription& segment) {
  return {{"segment_id", std::to_string(segment.segment_id)},
          {"row_count", segment.row_count},
          {"fingerprint", segment.fingerprint},
          {"list_begin", segment.list_begin},
          {"list_end", segment.list_end},
          {"node_ids", ConvertStrings(segment.node_ids)}};
}

std::string GetStateName(proto::NodeIntent::State state) {
  return absl::AsciiStrToLower(proto::NodeIntent::State_Name(state));
}

json::object ConvertNode(const NodeDescription& node) {
  const proto::NodeRegistration& registration = node.registration;
  json::array roles;
  if (registration.is_coordinator()) roles.emplace_back("coordinator");
  if (registration.is_worker()) roles.emplace_back("worker");
  if (registration.is_log_replica()) roles.emplace_back("log");
  if (registration.is_controller()) roles.emplace_back("controller");
  return {{"node_id", registration.node_id()},
          {"state", GetStateName(node.state)},
          {"endpoint", registration.http_endpoint()},
          {"rpc_address", registration.rpc_address()},
          {"directory_id", std::to_string(registration.directory_id())},
          {"zone", registration.zone()},
          {"roles", std::move(roles)},
          {"live", node.is_live}};
}

json::object ConvertHealth(const CollectionHealth& health) {
  return {
      {"name", health.name},
      {"ready", health.waiting_reason.empty()},
      {"waiting_reason", health.waiting_reason},
      {"log_node_ids", ConvertStrings(health.log_node_ids)},
      {"excluded_log_node_id", health.excluded_log_node_id},
      {"segment_count", health.segment_count},
      {"fingerprint_count", health.fingerprint_count},
      {"under_replicated_segment_count", health.under_replicated_segment_count},
      {"unavailable_segment_ids",
       ConvertSegmentIds(health.unavailable_segment_ids)},
      {"awaited_node_ids", ConvertStrings(health.awaited_node_ids)},
      {"measured_recall", ConvertMeasuredRecall(health.recall)},
      {"tail_row_count", health.tail_row_count}};
}

json::object ConvertQuarantineEntry(const QuarantineDescription& entry) {
  return {{"name", entry.name},
          {"collection", entry.collection_name},
          {"cause", entry.cause},
          {"byte_count", entry.byte_count},
          {"has_log", entry.has_log},
          {"creation_time", entry.creation_time},
          {"expiry_time", entry.expiry_time.empty()
                              ? json::value()
                              : json::value(entry.expiry_time)}};
}

json::object ConvertDiscardedSegment(const proto::SegmentInfo& segment) {
  return {{"segment_id", std::to_string(segment.segment_id())},
          {"row_count", segment.row_count() - segment.deleted_row_count()},
          {"min_row_id", std::to_string(segment.min_row_id())},
          {"max_row_id", std::to_string(segment.max_row_id())},
          {"node_ids",
           json::array(segment.node_ids().begin(), segment.node_ids().end())}};
}

json::object ConvertLoss(const EarlierLoss& loss) {
  json::object object = {
      {"last_kept_version", nullptr},
      {"discarded_segments",
       ConvertArray(loss.discarded_segments, ConvertDiscardedSegment)}};
  if (loss.last_kept_version.has_value()) {
    object["last_kept_version"] = std::to_string(*loss.last_kept_version);
  }
  return object;
}

json::object ConvertRecovery(const CollectionRecovery& recovery) {
  json::object object =
      ConvertLoss({recovery.last_kept_version, recovery.discarded_segments});
  object["name"] = recovery.name;
  object["earlier_losses"] = ConvertArray(recovery.earlier_losses, ConvertLoss);
  object["lost_record_file_count"] = recovery.lost_record_file_count;
  if (!recovery.error.ok()) object["error"] = ConvertError(recovery.error);
  return object;
}

json::object ConvertAlias(const AliasDescription& alias) {
  return {{"alias", alias.alias}, {"collection", alias.collection_name}};
}

json::object ConvertJob(const JobDescription& job) {
  json::object object = {{"job_id", job.job_id},
                         {"collection", job.collection_name},
                         {"kind", job.kind},
                         {"state", job.state},
                         {"progress", job.progress}};
  if (!job.error.ok()) object["error"] = ConvertError(job.error);
  return object;
}

}  // namespace

int GetHttpStatusCode(absl::StatusCode code) {
  switch (code) {
    case absl::StatusCode::kInvalidArgument:
      return 400;
    case absl::StatusCode::kUnauthenticated:
      return 401;
    case absl::StatusCode::kPermissionDenied:
      return 403;
    case absl::StatusCode::kNotFound:
      return 404;
    case absl::StatusCode::kAlreadyExists:
      return 409;
    case absl::StatusCode::kResourceExhausted:
      return 429;
    case absl::StatusCode::kUnavailable:
      return 503;
    case absl::StatusCode::kDeadlineExceeded:
      return 504;
    default:
      return 500;
  }
}

bool IsRetryable(absl::StatusCode code) {
  return code == absl::StatusCode::kResourceExhausted ||
         code == absl::StatusCode::kUnavailable ||
         code == absl::StatusCode::kDeadlineExceeded;
}

std::string EncodeError(const absl::Status& error) {
  return json::serialize(json::object{{"error", ConvertError(error)}});
}

std::string EncodeSearchResult(const SearchResult& result,
                               Duration server_time) {
  std::string body;
  body.reserve(EstimateEncodedBytes(result));
  AppendSearchResult(body, result, server_time);
  return body;
}

std::string EncodeSearchResults(std::span<const SearchResult> results,
                                Duration server_time) {
  std::string body = R"({"results":)";
  AppendArray(body, results.size(), [&](size_t i) {
    AppendSearchResult(body, results[i], server_time);
  });
  body += '}';
  return body;
}

std::string EncodeRows(const StoredRows& rows, bool is_base64) {
  std::string body = R"({"rows":)";
  AppendRows(body, rows, is_base64);
  AppendCollectionId(body, rows.collection_id);
  body += '}';
  return body;
}

std::string EncodeScanPage(const ScanPage& page, bool is_base64) {
  std::string body = R"({"rows":)";
  AppendRows(body, page.rows, is_base64);
  if (page.next_after_id.has_value()) {
    Append(body, R"(,"next_after_id":")", *page.next_after_id, "\"");
  }
  AppendCollectionId(body, page.collection_id);
  Append(body, R"(,"snapshot_version":")", page.snapshot_version, R"("})");
  return body;
}

std::string EncodeRowCount(const RowCount& count) {
  std::string body;
  Append(body, R"({"row_count":)", count.row_count);
  AppendCollectionId(body, count.collection_id);
  Append(body, R"(,"snapshot_version":")", count.snapshot_version, R"("})");
  return body;
}

std::string EncodeAttributes(std::string_view record) {
  std::string text;
  AppendAttributeObject(text, record);
  return text;
}

std::string EncodePartWithAttributes(const RowBatch& rows, bool has_ids) {
  std::string attributes;
  if (!rows.attribute_records.empty()) {
    AppendArray(attributes, rows.ids.size(), [&](size_t row_index) {
      AppendAttributeObject(
          attributes, GetAttributeRecord(rows.attribute_records, row_index));
    });
  }
  return EncodeImportPart(rows, has_ids, attributes);
}

std::string EncodeSnapshotVersion(LogIndex version) {
  std::string body;
  Append(body, R"({"snapshot_version":")", version, R"("})");
  return body;
}

std::string EncodeCollectionIdentity(const CollectionIdentity& identity) {
  const json::object settings = ConvertSettings(identity.settings);
  return json::serialize(
      json::object{{"collection_id", identity.collection_id},
                   {"metric", settings.at("metric")},
                   {"attributes", settings.at("attributes")}});
}

std::string EncodeCollection(const CollectionDescription& collection) {
  json::object object = {{"name", collection.name}};
  const json::object settings = ConvertSettings(collection.settings);
  object.insert(settings.begin(), settings.end());
  object.insert(
      {{"row_count", collection.row_count},
       {"tail_row_count", collection.tail_row_count},
       {"snapshot_version", std::to_string(collection.snapshot_version)},
       {"log_node_ids", ConvertStrings(collection.log_node_ids)},
       {"max_list_row_count", collection.max_list_row_count},
       {"model_list_count", ConvertZeroToNull(collection.model_list_count)},
       {"default_nprobe", ConvertZeroToNull(collection.default_probe_count)},
       {"restoring", collection.is_restoring},
       {"measured_recall", ConvertMeasuredRecall(collection.recall)},
       {"segments", ConvertArray(collection.segments, ConvertSegment)}});
  if (!collection.restore_token.empty()) {
    object["restore_token"] = collection.restore_token;
  }
  return json::serialize(object);
}

std::string EncodeNodeAssignments(const NodeAssignments& assignments) {
  return json::serialize(json::object{
      {"node_id", assignments.intent.node_id()},
      {"state", GetStateName(assignments.intent.state())},
      {"segment_count", assignments.segment_count},
      {"log_count", assignments.log_count},
      {"blocking_job_ids", ConvertStrings(assignments.blocking_job_ids)}});
}

std::string EncodeCollectionNames(const std::vector<std::string>& names) {
  return json::serialize(json::object{{"collections", ConvertStrings(names)}});
}

std::string EncodeAlias(const AliasDescription& alias) {
  return json::serialize(ConvertAlias(alias));
}

std::string EncodeAliases(const std::vector<AliasDescription>& aliases) {
  return json::serialize(
      json::object{{"aliases", ConvertArray(aliases, ConvertAlias)}});
}

std::string EncodeJob(const JobDescription& job) {
  return json::serialize(ConvertJob(job));
}

std::string EncodeJobs(const std::vector<JobDescription>& jobs) {
  return json::serialize(
      json::object{{"jobs", ConvertArray(jobs, ConvertJob)}});
}

std::string EncodeBackup(const BackupDescription& backup) {
  // The settings are a valid request to create a collection.
  json::object settings = ConvertSettings(backup.settings);
  if (backup.settings.list_count() == 0) settings.erase("list_count");
  return json::serialize(json::object{
      {"job_id", backup.job_id},
      {"snapshot_version", std::to_string(backup.snapshot_version)},
      {"settings", std::move(settings)},
      {"row_count", backup.row_count},
      {"part_node_ids", ConvertArray(backup.part_node_ids, ConvertStrings)},
      {"centroid_part_count", backup.centroid_part_count},
      {"trained_row_count", backup.trained_row_count}});
}

std::string EncodeCluster(const ClusterDescription& cluster) {
  return json::serialize(json::object{
      {"node_id", cluster.node_id},
      {"controller_node_id", cluster.controller_node_id},
      {"available_disk_bytes", cluster.available_disk_bytes
                                   ? json::value(*cluster.available_disk_bytes)
                                   : json::value()},
      {"certificate_warnings", json::array(cluster.certificate_warnings.begin(),
                                           cluster.certificate_warnings.end())},
      {"zone_warnings", ConvertStrings(cluster.zone_warnings)},
      {"relay_node_ids", json::value_from(cluster.relay_node_ids)},
      {"quarantine", ConvertArray(cluster.quarantine, ConvertQuarantineEntry)},
      {"nodes", ConvertArray(cluster.nodes, ConvertNode)},
      {"collections", ConvertArray(cluster.collections, ConvertHealth)}});
}

std::string EncodeQuarantine(
    const std::vector<QuarantineDescription>& entries) {
  return json::serialize(json::object{
      {"quarantine", ConvertArray(entries, ConvertQuarantineEntry)}});
}

std::string EncodeRecoveries(
    const std::vector<CollectionRecovery>& recoveries) {
  return json::serialize(
      json::object{{"collections", ConvertArray(recoveries, ConvertRecovery)}});
}

std::string EncodeRecall(const RecallResult& result) {
  std::string body;
  Append(body, R"({"k":)", result.k, R"(,"query_count":)", result.query_count);
  Append(body, R"(,"nprobe":)", result.min_probe_count, R"(,"mean_recall":)");
  AppendFloat(body, result.mean_recall);
  Append(body, R"(,"min_recall":)");
  AppendFloat(body, result.min_recall);
  Append(body, R"(,"snapshot_version":")", result.snapshot_version, R"("})");
  return body;
}

std::string EncodeStringField(std::string_view name, std::string_view value) {
  json::object object;
  object[name] = value;
  return json::serialize(object);
}

}  // namespace sivf
