#include "worker/files/disk_monitor.h"

#include <memory>
#include <utility>

#include "base/async.h"
#include "base/logging.h"

namespace sivf {
namespace {

// A count of intervals, unlike a time, is not raised by a pause of this node.
constexpr Duration kProbeInterval = 1s;
constexpr int kStallIntervalCount = 5;

absl::Status SyncProbeFile(const NodeContext& node) {
  using enum FileSystem::OpenMode;
  const Path path = node.data_directory / "disk_probe";
  auto file = node.file_system.OpenFile(path, kReadWrite);
  if (!file.ok()) file = node.file_system.OpenFile(path, kCreate);
  SIVF_RETURN_IF_ERROR(file.status());
  SIVF_RETURN_IF_ERROR((*file)->WriteAt(0, "\n"));
  return (*file)->Sync();
}

}  // namespace

DiskMonitor::DiskMonitor(const NodeContext& node) : node_(node) {
  Spawn(node_.loop, ProbeRepeatedly());
}

absl::Status DiskMonitor::CheckDisk() const {
  if (!is_stalled_) return absl::OkStatus();
  return absl::UnavailableError(absl::StrFormat(
      "the disk is stalled: syncing a file in %s takes over %d s",
      node_.data_directory.string(),
      kStallIntervalCount * kProbeInterval / 1s));
}

Task<> DiskMonitor::ProbeRepeatedly() {
  EventLoop& loop = node_.loop;
  while (true) {
    is_probing_ = true;
    Spawn(loop,
          RunOn(loop, node_.disk_executor,
                [this] { return SyncProbeFile(node_); }),
          [this](const absl::Status&) { is_probing_ = false; });
    int interval_count = 0;
    while (is_probing_) {
      if (interval_count++ == kStallIntervalCount &&
          !std::exchange(is_stalled_, true)) {
        LogError("%s", GetMessage(CheckDisk()));
      }
      co_await SleepFor(loop, kProbeInterval);
    }
    if (interval_count <= kStallIntervalCount &&
        std::exchange(is_stalled_, false)) {
      LogInfo("the disk is no longer stalled");
    }
  }
}

}  // namespace sivf
