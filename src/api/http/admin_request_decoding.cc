// The functions of request_decoding.h for collections, aliases, sessions, jobs
// and nodes.

#include <algorithm>
#include <cmath>
#include <limits>
#include <string>
#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "api/http/attribute_decoding.h"
#include "api/http/field_decoding.h"
#include "api/http/request_decoding.h"
#include "api/request_validation.h"
#include "base/quoted_text.h"
#include "kernels/distance.h"
#include "metadata/manifest.h"
#include "metadata/transaction_edits.h"

namespace sivf {
namespace {

constexpr uint64_t kMaxUint32 = std::numeric_limits<uint32_t>::max();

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

JsonField MakeNodeIdField(NodeId& node_id) {
  return {"node_id", MakeStringDecoder(node_id), kRequired};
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

absl::StatusOr<AliasRequest> DecodeAliasRequest(std::string_view body) {
  AliasRequest request;
  SIVF_RETURN_IF_ERROR(DecodeObject(
      body,
      {{"collection", MakeStringDecoder(request.collection_name), kRequired},
       MakeSessionIdField(request.session_id)}));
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
  std::optional<bool> requires_empty;
  SIVF_RETURN_IF_ERROR(DecodeWithIdentity(
      body,
      {{"require_unwritten", MakeBoolDecoder(conditions.requires_unwritten)},
       {"require_empty", MakeBoolDecoder(requires_empty)},
       {"restore_token", MakeTokenDecoder(conditions.restore_token)},
       {"rank_job_id", MakeTokenDecoder(conditions.rank_job_id)},
       {"rows_precede_job", MakeBoolDecoder(conditions.rows_precede_job)},
       {"idle_timeout_ms",
        MakeIntegerDecoder(conditions.idle_timeout_ms, 1s / 1ms,
                           kMaxUploadTimeout / 1ms)}},
      conditions.identity));
  conditions.requires_empty = requires_empty.value_or(false);
  // This is the request of `sivf restore` 0.3.0, which creates its job before
  // it checks the target, and never ends the restoring state.
  conditions.may_start_restoring = conditions.restore_token.empty() ||
                                   requires_empty.value_or(true) ||
                                   conditions.idle_timeout_ms != 0;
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
