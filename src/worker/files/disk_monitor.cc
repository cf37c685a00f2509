#include "worker/files/disk_monitor.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/async.h"
#include "base/logging.h"
#include "log/log_disk.h"
#include "metadata/worker_methods.h"

namespace sivf {
namespace {

// A count of intervals, unlike a time, is not raised by a pause of this node.
constexpr Duration kProbeInterval = 1s;
constexpr int kStallIntervalCount = 5;
// A disk is also stalled once each sync has exceeded kSlowIntervalCount for
// kSlowRunIntervalCount. A busy disk has quicker syncs in between.
constexpr int kSlowIntervalCount = 2;
constexpr int kSlowRunIntervalCount = 20;
constexpr int kHangIntervalCount = 60;
constexpr size_t kSampledNodeCount = 7;

absl::Status ProbeDisk(const NodeContext& node, const Path& directory) {
  using enum FileSystem::OpenMode;
  const Path path = directory / "disk_probe";
  auto file = node.file_system.OpenFile(path, kReadWrite);
  if (!file.ok()) file = node.file_system.OpenFile(path, kCreate);
  SIVF_RETURN_IF_ERROR(file.status());
  SIVF_RETURN_IF_ERROR((*file)->WriteAt(0, "\n"));
  SIVF_RETURN_IF_ERROR((*file)->Sync());
  // The write has replaced a bad sector, so only a failed disk fails this.
  return ReadWholeFile(node.file_system, path, kReadUncached).status();
}

absl::Status ProbeDisks(const NodeContext& node) {
  absl::Status status = ProbeDisk(node, node.data_directory);
  if ((!status.ok() && !absl::IsResourceExhausted(status)) ||
      !HasSeparateLogDisk(node.file_system, node.data_directory)) {
    return status;
  }
  return ProbeDisk(node, node.data_directory / "logs");
}

}  // namespace

DiskMonitor::DiskMonitor(const NodeContext& node,
                         const ClusterDirectory& directory,
                         std::function<void()> on_failure)
    : node_(node), directory_(directory), on_failure_(std::move(on_failure)) {
  Spawn(node_.loop, ProbeRepeatedly());
  Spawn(node_.loop, CompareWithOtherNodes());
}

absl::Status DiskMonitor::CheckReadiness() const {
  const bool is_tolerated =
      is_stall_shared_ && probe_interval_count_ <= kHangIntervalCount;
  return IsStalled() && !is_tolerated ? MakeStallError() : absl::OkStatus();
}

Task<> DiskMonitor::ProbeRepeatedly() {
  EventLoop& loop = node_.loop;
  int slow_run_interval_count = 0;
  while (true) {
    is_probing_ = true;
    Spawn(
        loop,
        RunOn(loop, node_.disk_executor, [this] { return ProbeDisks(node_); }),
        [this](const absl::Status& status) { HandleProbeResult(status); });
    probe_interval_count_ = 0;
    while (is_probing_) {
      if (probe_interval_count_++ == kStallIntervalCount &&
          !std::exchange(is_stalled_, true)) {
        LogError("%s", GetMessage(MakeStallError()));
        on_failure_();
      }
      co_await SleepFor(loop, kProbeInterval);
    }
    slow_run_interval_count =
        probe_interval_count_ > kSlowIntervalCount
            ? slow_run_interval_count + probe_interval_count_
            : 0;
    if (slow_run_interval_count >= kSlowRunIntervalCount) {
      if (!std::exchange(is_stalled_, true)) {
        LogError("%s", GetMessage(MakeStallError()));
      }
    } else if (probe_interval_count_ <= kStallIntervalCount &&
               failure_count_ == 0 && std::exchange(is_stalled_, false)) {
      LogInfo("the disk is no longer stalled");
    }
  }
}

void DiskMonitor::CheckCalls() {
  const bool was_overdue = overdue_path_.has_value();
  overdue_path_ = call_tracker_->CountSecond();
  if (overdue_path_.has_value() && !was_overdue) {
    LogError("%s", GetMessage(MakeStallError()));
  } else if (was_overdue && !IsStalled()) {
    LogInfo("the disk is no longer stalled");
  }
}

void DiskMonitor::HandleProbeResult(const absl::Status& status) {
  is_probing_ = false;
  if (!status.ok()) on_failure_();
  if (status.ok() || absl::IsResourceExhausted(status)) {
    failure_count_ = 0;
    return;
  }
  last_error_ = status;
  failure_count_ = std::min(failure_count_ + 1, kStallIntervalCount + 1);
  if (failure_count_ > kStallIntervalCount &&
      !std::exchange(is_stalled_, true)) {
    LogError("%s", GetMessage(MakeStallError()));
  }
}

absl::Status DiskMonitor::MakeStallError() const {
  if (overdue_path_.has_value()) {
    return absl::UnavailableError(
        absl::StrFormat("the disk is stalled: a call on %s has not returned",
                        overdue_path_->string()));
  }
  if (failure_count_ > 0) {
    return absl::UnavailableError(
        absl::StrFormat("the disk is stalled: %s", GetMessage(last_error_)));
  }
  return absl::UnavailableError(absl::StrFormat(
      "the disk is stalled: syncing a file in %s takes over %d s, or always "
      "over %d s",
      node_.data_directory.string(), kStallIntervalCount * kProbeInterval / 1s,
      kSlowIntervalCount * kProbeInterval / 1s));
}

Task<> DiskMonitor::CompareWithOtherNodes() {
  EventLoop& loop = node_.loop;
  while (true) {
    co_await SleepFor(loop, kProbeInterval);
    const std::shared_ptr<const ClusterView> view = directory_.GetView();
    CheckCalls();
    if (!IsStalled() || view == nullptr) {
      is_stall_shared_ = false;
      continue;
    }
    // The sample starts at this node, so that the nodes' pings are spread.
    size_t node_count = 1;
    size_t stalled_count = 1;
    auto member = view->members.upper_bound(node_.node_id);
    for (size_t i = 0;
         i < view->members.size() && node_count < kSampledNodeCount; ++i) {
      if (member == view->members.end()) member = view->members.begin();
      const NodeId& node_id = (member++)->first;
      if (node_id == node_.node_id || !view->IsLive(node_id)) continue;
      const auto response = co_await node_.GetRpc().Call(
          node_id, kPing, {}, loop.GetTime() + kProbeInterval);
      ++node_count;
      stalled_count += response.ok() && response->is_disk_stalled();
    }
    is_stall_shared_ = stalled_count > 1 && 2 * stalled_count >= node_count;
  }
}

}  // namespace sivf
