#include "log/validation.h"

#include <limits>
#include <set>
#include <string_view>

#include "log/replicated_log.h"
#include "rpc/transport.h"

namespace sivf::replication {
namespace {

// A forced recovery multiplies the epoch by 2^32 to obtain an index.
constexpr Epoch kMaxEpoch = std::numeric_limits<int32_t>::max();
constexpr LogIndex kMaxIndex = std::numeric_limits<int64_t>::max();

absl::Status CheckAtMost(std::string_view name, uint64_t value,
                         uint64_t maximum) {
  if (value <= maximum) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("%s is %d, expected at most %d", name, value, maximum));
}

absl::Status CheckReplicas(
    const google::protobuf::RepeatedPtrField<std::string>& node_ids) {
  const std::set<NodeId> distinct(node_ids.begin(), node_ids.end());
  if (distinct.size() == kLogReplicaCount &&
      node_ids.size() == int{kLogReplicaCount}) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("a replica set has %d nodes, %d of them distinct, "
                      "expected %d",
                      node_ids.size(), distinct.size(), kLogReplicaCount));
}

// The applier reserves memory for the remaining fragments.
absl::Status CheckFragment(const proto::LogEntry& entry) {
  return CheckAtMost("remaining_byte_count", entry.remaining_byte_count(),
                     kMaxMessageBytes);
}

}  // namespace

absl::Status ValidateMessage(const Configuration& configuration) {
  SIVF_RETURN_IF_ERROR(CheckReplicas(configuration.replica_node_ids()));
  if (IsJoint(configuration)) {
    SIVF_RETURN_IF_ERROR(CheckReplicas(configuration.next_replica_node_ids()));
  }
  SIVF_RETURN_IF_ERROR(CheckAtMost("the configuration's epoch",
                                   configuration.position().epoch(),
                                   kMaxEpoch));
  return CheckAtMost("the configuration's commit_index",
                     configuration.commit_index(),
                     configuration.position().index());
}

absl::Status ValidateMessage(const proto::LogAppendRequest& request) {
  SIVF_RETURN_IF_ERROR(CheckAtMost("epoch", request.epoch(), kMaxEpoch));
  if (request.has_committed_configuration()) {
    SIVF_RETURN_IF_ERROR(ValidateMessage(request.committed_configuration()));
  }
  SIVF_RETURN_IF_ERROR(CheckAtMost("the batch's epoch",
                                   GetEndPosition(request.batch()).epoch,
                                   request.epoch()));
  return ValidateMessage(request.batch());
}

absl::Status ValidateMessage(const proto::LogProposeRequest& request) {
  for (const proto::LogEntry& entry : request.entries()) {
    if (entry.has_configuration()) {
      return absl::InvalidArgumentError(
          "a proposed entry has a configuration, expected only a payload");
    }
    SIVF_RETURN_IF_ERROR(CheckFragment(entry));
  }
  return absl::OkStatus();
}

absl::Status ValidateMessage(const proto::LogVoteRequest& request) {
  return CheckAtMost("epoch", request.epoch(), kMaxEpoch);
}

absl::Status ValidateMessage(const proto::LogForceRequest& request) {
  SIVF_RETURN_IF_ERROR(CheckReplicas(request.replica_node_ids()));
  return CheckAtMost("highest_promised_epoch", request.highest_promised_epoch(),
                     kMaxEpoch - 1);
}

absl::Status ValidateMessage(const proto::LogBatch& batch) {
  Position position = Position::FromProto(batch.previous());
  SIVF_RETURN_IF_ERROR(
      CheckAtMost("previous.index", position.index, kMaxIndex));
  for (const proto::LogEntry& entry : batch.entries()) {
    SIVF_RETURN_IF_ERROR(
        CheckAtMost("the preceding epoch", position.epoch, entry.epoch()));
    SIVF_RETURN_IF_ERROR(CheckFragment(entry));
    position = {entry.epoch(), position.index + 1};
    if (!entry.has_configuration()) continue;
    SIVF_RETURN_IF_ERROR(ValidateMessage(entry.configuration()));
    if (GetPosition(entry.configuration()) != position) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "entry %d of epoch %d has a configuration with another position",
          position.index, position.epoch));
    }
  }
  return absl::OkStatus();
}

absl::Status ValidateMessage(const proto::LogCheckpointHeader& header) {
  SIVF_RETURN_IF_ERROR(
      CheckAtMost("position.index", header.position().index(), kMaxIndex));
  return CheckAtMost("the configuration's index",
                     header.configuration().position().index(),
                     header.position().index());
}

}  // namespace sivf::replication
