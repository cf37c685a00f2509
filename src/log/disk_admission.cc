#include "log/disk_admission.h"

#include <algorithm>
#include <string>
#include <utility>

namespace sivf::replication {
namespace {

DiskPriority GetPriority(const proto::LogProposeRequest& request,
                         int proposal_index) {
  if (proposal_index >= request.disk_priorities_size()) {
    return DiskPriority::kControl;
  }
  return static_cast<DiskPriority>(
      std::min(request.disk_priorities(proposal_index),
               static_cast<uint32_t>(DiskPriority::kGrowth)));
}

// One replica that is short of space refuses nothing, even while another one is
// down, until its disk is full.
absl::Status CheckQuorumSpace(const Configuration& configuration,
                              DiskObserver observe_disk, DiskPriority priority,
                              uint64_t byte_count) {
  if (priority == DiskPriority::kControl) return absl::OkStatus();
  absl::Status shortage;
  const auto has_space = [&](const NodeId& node_id, DiskPriority required) {
    const DiskSpace space = observe_disk(node_id).space;
    if (HasDiskSpace(space, required, byte_count)) return true;
    shortage = absl::ResourceExhaustedError(absl::StrFormat(
        "too few log replicas have disk space: %s has %d free bytes, expected "
        "at least %d",
        node_id, space.available_bytes,
        byte_count + GetReservedBytes(space, required)));
    return false;
  };
  const auto has_reserve = [&](const NodeId& node_id) {
    return has_space(node_id, priority);
  };
  const auto can_store = [&](const NodeId& node_id) {
    const ReplicaDisk disk = observe_disk(node_id);
    return disk.is_responsive && !disk.has_storage_error &&
           has_space(node_id, DiskPriority::kDeletion);
  };
  const auto& node_ids = configuration.replica_node_ids();
  const bool is_admitted =
      2 * std::ranges::count_if(node_ids, has_reserve) > node_ids.size() &&
      HasQuorum(configuration, can_store);
  return is_admitted ? absl::OkStatus() : shortage;
}

}  // namespace

bool IsQuorumWritable(const Configuration& configuration,
                      DiskObserver observe_disk) {
  return HasQuorum(configuration, [&](const NodeId& node_id) {
    const ReplicaDisk disk = observe_disk(node_id);
    return !disk.has_storage_error && !IsDiskFull(disk.space);
  });
}

void RemoveRefusedProposals(const Configuration& configuration,
                            DiskObserver observe_disk,
                            uint64_t pending_byte_count,
                            proto::LogProposeRequest& request,
                            proto::LogProposeResponse& response) {
  auto& entries = *request.mutable_entries();
  int kept_count = 0;
  int proposal_count = 0;
  int fragment_count = 0;
  uint64_t byte_count = pending_byte_count;
  for (int index = 0; index < entries.size(); ++index) {
    const proto::LogEntry& entry = entries[index];
    entries.SwapElements(index, kept_count + fragment_count++);
    byte_count += entry.payload().size();
    if (entry.remaining_byte_count() > 0) continue;
    const absl::Status status =
        CheckQuorumSpace(configuration, observe_disk,
                         GetPriority(request, proposal_count++), byte_count);
    if (status.ok()) {
      kept_count += fragment_count;
      pending_byte_count = byte_count;
    } else {
      response.add_refused_proposal_numbers(entry.proposal_number());
      response.set_disk_refusal(std::string(status.message()));
      byte_count = pending_byte_count;
    }
    fragment_count = 0;
  }
  entries.erase(entries.begin() + kept_count + fragment_count, entries.end());
}

}  // namespace sivf::replication
