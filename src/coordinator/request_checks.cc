#include "coordinator/request_checks.h"

#include <algorithm>
#include <map>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "absl/strings/numbers.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "attributes/schema.h"
#include "cluster/zone_map.h"
#include "log/replicated_log.h"
#include "metadata/manifest.h"
#include "metadata/transaction_edits.h"

namespace sivf {
namespace {

// A worker holds one segment's rows in memory while it builds the segment.
constexpr size_t kDefaultSegmentBytes = size_t{512} << 20;
constexpr size_t kMaxDefaultSegmentRows = 500'000;

absl::StatusOr<std::vector<NodeId>> ChooseLogNodes(const ClusterView& view) {
  std::map<NodeId, size_t> log_counts;
  for (const auto& [id, entry] : view.collections) {
    for (const NodeId& node_id : entry.initial_log_node_ids()) {
      ++log_counts[node_id];
    }
  }
  std::vector<NodeId> node_ids;
  for (const auto& [node_id, member] : view.members) {
    if (member.AcceptsLogs()) node_ids.push_back(node_id);
  }
  if (node_ids.size() < kLogReplicaCount) {
    return absl::UnavailableError(absl::StrFormat(
        "the cluster has %d nodes with the log role, expected at least %d",
        node_ids.size(), kLogReplicaCount));
  }
  std::ranges::sort(node_ids, {}, [&](const NodeId& node_id) {
    return std::tuple(!view.members.at(node_id).is_live, log_counts[node_id],
                      node_id);
  });
  // A live node in a repeated zone precedes an absent one.
  const auto live_end = std::ranges::partition_point(
      node_ids, [&](const NodeId& node_id) { return view.IsLive(node_id); });
  std::ranges::copy(ZoneMap(view, &Member::AcceptsLogs)
                        .OrderByZone({node_ids.begin(), live_end}),
                    node_ids.begin());
  node_ids.resize(kLogReplicaCount);
  return node_ids;
}

}  // namespace

std::optional<EntryHandle> EntryHandle::Parse(const std::string& text) {
  const std::pair<std::string, std::string> fields = absl::StrSplit(text, '-');
  EntryHandle handle;
  if (absl::SimpleHexAtoi(fields.first, &handle.collection_id) &&
      absl::SimpleAtoi(fields.second, &handle.index) && handle.index != 0 &&
      handle.Format() == text) {
    return handle;
  }
  return std::nullopt;
}

std::string EntryHandle::Format() const {
  return absl::StrFormat("%016x-%d", collection_id, index);
}

void SetWriteIdentity(LogIndex session_index, const WriteIdentity& identity,
                      proto::WriteRows& write) {
  write.set_session_id(session_index);
  write.set_sequence_number(identity.sequence_number);
  write.set_nonce(identity.nonce);
}

absl::Status CheckVectors(const proto::CollectionSettings& settings,
                          const RequestVectors& vectors) {
  const MatrixView matrix{vectors.values, settings.dimension()};
  for (size_t index = 0; index < vectors.sizes.size(); ++index) {
    const absl::Status status =
        vectors.sizes[index] == matrix.dimension
            ? ValidateVector(GetMetric(settings), matrix.GetRow(index))
            : absl::InvalidArgumentError(
                  absl::StrFormat("has dimension %d, expected %d",
                                  vectors.sizes[index], matrix.dimension));
    if (status.ok()) continue;
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s %s",
        absl::StrReplaceAll(vectors.field_name, {{"#", std::to_string(index)}}),
        status.message()));
  }
  return absl::OkStatus();
}

absl::Status NormalizeAttributes(
    const proto::CollectionSettings& settings,
    const std::vector<std::string>& records, const std::string& field_name,
    size_t max_record_bytes,
    google::protobuf::RepeatedPtrField<std::string>& normalized) {
  normalized.Clear();
  for (size_t index = 0; index < records.size(); ++index) {
    std::string record = records[index];
    const absl::Status status = NormalizeAttributeRecord(
        settings.attributes(), record, max_record_bytes);
    if (!status.ok()) {
      return absl::InvalidArgumentError(
          absl::StrReplaceAll(field_name, {{"#", std::to_string(index)}})
              .append(GetMessage(status)));
    }
    SetAttributeRecord(normalized, index, record);
  }
  return absl::OkStatus();
}

absl::Status CheckResponseAttributeBytes(
    const proto::CollectionSettings& settings, size_t row_count,
    size_t max_row_count) {
  // With the largest vectors, kMaxRowsPerRequest such rows fit one message.
  constexpr size_t kBytesPerRow = 2 * kMaxAttributeRecordBytes;
  const size_t record_bytes = GetMaxAttributeRecordBytes(settings.attributes());
  const size_t max_bytes = max_row_count * kBytesPerRow;
  if (record_bytes <= kBytesPerRow || row_count * record_bytes <= max_bytes) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "the request reads the attributes of %d rows, expected at most %d, since "
      "a row of this collection may have %d bytes of attributes",
      row_count, max_bytes / record_bytes, record_bytes));
}

absl::Status CheckReplicationFactor(uint32_t replication_factor,
                                    const ClusterView& view) {
  const auto worker_count = std::ranges::count_if(
      view.members,
      [](const auto& entry) { return entry.second.AcceptsSegments(); });
  if (replication_factor >= kMinReplicationFactor &&
      replication_factor <= worker_count) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "replication_factor is %d, expected at least %d and at most the "
      "cluster's %d workers",
      replication_factor, kMinReplicationFactor, worker_count));
}

void FillDefaultSettings(proto::CollectionSettings& settings) {
  if (settings.replication_factor() == 0) {
    settings.set_replication_factor(kMinReplicationFactor);
  }
  if (settings.segment_rows() == 0) {
    settings.set_segment_rows(std::min(
        kMaxDefaultSegmentRows,
        kDefaultSegmentBytes / (settings.dimension() * sizeof(float))));
  }
}

absl::StatusOr<proto::CatalogEntry> PlanCollection(
    const std::string& name, proto::CollectionSettings settings,
    const ClusterView& view) {
  FillDefaultSettings(settings);
  SIVF_ASSIGN_OR_RETURN(const std::vector<NodeId> log_node_ids,
                        ChooseLogNodes(view));
  SIVF_RETURN_IF_ERROR(
      CheckReplicationFactor(settings.replication_factor(), view));
  proto::CatalogEntry entry;
  entry.set_name(name);
  *entry.mutable_initial_settings() = std::move(settings);
  entry.mutable_initial_log_node_ids()->Add(log_node_ids.begin(),
                                            log_node_ids.end());
  return entry;
}

absl::Status MakeNoViewError() {
  return absl::UnavailableError("waiting for the first response from etcd");
}

}  // namespace sivf
