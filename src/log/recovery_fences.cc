#include "log/recovery_fences.h"

#include <algorithm>
#include <utility>

#include "base/crc32c.h"
#include "base/logging.h"
#include "cluster/record_file.h"
#include "rpc/serialization.h"

namespace sivf::replication {
namespace {

constexpr Duration kSaveRetryDelay = 1s;

}  // namespace

RecoveryFences::RecoveryFences(const NodeContext& node)
    : node_(node),
      path_(node.data_directory / "recovery_fences"),
      changed_(node.loop) {
  Spawn(node_.loop, LoadFile());
}

Task<> RecoveryFences::WaitUntilLoaded() {
  while (!is_loaded_) co_await changed_.WaitUntil(MonotonicTime::max());
}

uint64_t RecoveryFences::GetMinHistoryNumber(CollectionId collection_id) const {
  const auto found = history_numbers_.find(collection_id);
  return found == history_numbers_.end() ? 0 : found->second;
}

bool RecoveryFences::HasFences(const proto::LogFences& fences) const {
  return std::ranges::all_of(fences.fences(), [this](const auto& fence) {
    return fence.history_number() <= GetMinHistoryNumber(fence.collection_id());
  });
}

void RecoveryFences::RaiseFence(CollectionId collection_id,
                                uint64_t history_number) {
  if (history_number <= GetMinHistoryNumber(collection_id)) return;
  history_numbers_[collection_id] = history_number;
  const bool is_saving = synced_change_count_ < change_count_;
  ++change_count_;
  if (!is_saving) Spawn(node_.loop, SaveFile());
}

void RecoveryFences::MergeFences(const proto::LogFences& fences) {
  for (const proto::LogFences::Fence& fence : fences.fences()) {
    RaiseFence(fence.collection_id(), fence.history_number());
  }
}

proto::LogFences RecoveryFences::ToProto() const {
  proto::LogFences fences;
  for (const auto& [collection_id, history_number] : history_numbers_) {
    proto::LogFences::Fence& fence = *fences.add_fences();
    fence.set_collection_id(collection_id);
    fence.set_history_number(history_number);
  }
  return fences;
}

uint32_t RecoveryFences::GetChecksum() const {
  return ComputeFenceChecksum(ToProto());
}

Task<absl::Status> RecoveryFences::WaitUntilSynced(MonotonicTime deadline) {
  for (const uint64_t count = change_count_; synced_change_count_ < count;) {
    if (!co_await changed_.WaitUntil(deadline)) {
      co_return absl::DeadlineExceededError(absl::StrFormat(
          "%s has not synced its recovery fences", node_.node_id));
    }
  }
  co_return absl::OkStatus();
}

Task<> RecoveryFences::LoadFile() {
  proto::LogFences file;
  const absl::Status status = co_await RunOn(
      node_.loop, node_.disk_executor,
      [&] { return ReadRecordFile(node_.file_system, path_, file); });
  if (status.ok()) {
    // The file is then written again, since its rename may not be synced.
    MergeFences(file);
  } else if (!absl::IsNotFound(status)) {
    LogWarning("replacing this node's recovery fences: %s", GetMessage(status));
  }
  is_loaded_ = true;
  changed_.NotifyAll();
}

Task<> RecoveryFences::SaveFile() {
  co_await WaitUntilLoaded();
  for (bool has_failed = false; synced_change_count_ < change_count_;) {
    const uint64_t change_count = change_count_;
    const proto::LogFences file = ToProto();
    const absl::Status status = co_await RunOn(
        node_.loop, node_.disk_executor,
        [&] { return WriteRecordFile(node_.file_system, path_, file); });
    if (status.ok()) {
      synced_change_count_ = change_count;
      changed_.NotifyAll();
      continue;
    }
    if (!std::exchange(has_failed, true)) {
      LogWarning("cannot save the recovery fences, retrying: %s",
                 GetMessage(status));
    }
    co_await SleepFor(node_.loop, kSaveRetryDelay);
  }
}

uint32_t ComputeFenceChecksum(const proto::LogFences& fences) {
  return ComputeCrc32c(SerializeMessage(fences).value());
}

}  // namespace sivf::replication
