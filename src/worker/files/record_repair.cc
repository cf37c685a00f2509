#include "worker/files/record_repair.h"

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

namespace sivf {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr uint64_t kRepairBytesPerSecond = 50'000'000;

std::vector<proto::ImportRecordFile> ListAssignedFiles(
    const CollectionContext& context) {
  std::vector<proto::ImportRecordFile> files;
  const auto manifest = context.GetLatestManifest();
  for (const proto::Job& job : manifest->jobs()) {
    for (const proto::ImportRecordFile& info : job.import_record().files()) {
      if (std::ranges::count(info.node_ids(), context.node.node_id) > 0) {
        files.push_back(info);
      }
    }
  }
  return files;
}

}  // namespace

Task<absl::Status> InstallRecordFile(CollectionContext& context,
                                     const proto::ImportRecordFile& info,
                                     Throttle& throttle) {
  const FileStore::FileLock lock =
      co_await context.store.LockFile(GetFileKey(info.file()));
  const absl::Status status =
      co_await context.store.ScrubFile(info.file(), throttle);
  if (status.ok() || IsProcessLimitError(status)) co_return status;
  co_return co_await context.transfer.FetchFile(
      info.file(), {info.node_ids().begin(), info.node_ids().end()}, throttle);
}

absl::Status CheckRecordFiles(const CollectionContext& context) {
  for (const proto::ImportRecordFile& info : ListAssignedFiles(context)) {
    const FileKey key = GetFileKey(info.file());
    if (context.store.IsVerified(key)) continue;
    return absl::UnavailableError(absl::StrFormat(
        "file %s of an unpublished import is not verified or restored yet",
        key.GetFileName()));
  }
  return absl::OkStatus();
}

Task<> RunRecordRepair(std::shared_ptr<CollectionContext> context,
                       Duration scrub_period) {
  EventLoop& loop = context->node.loop;
  MonotonicTime scrub_time = loop.GetTime();
  std::set<FileKey> failed_keys;
  while (!context->collection->IsClosed()) {
    const bool is_scrub_due = loop.GetTime() >= scrub_time + scrub_period;
    const std::set<FileKey> retried_keys = std::exchange(failed_keys, {});
    const auto files = ListAssignedFiles(*context);
    Throttle throttle = context->MakeThrottle(kRepairBytesPerSecond);
    for (const proto::ImportRecordFile& info : files) {
      const FileKey key = GetFileKey(info.file());
      if (!is_scrub_due && context->store.IsVerified(key) &&
          !retried_keys.contains(key)) {
        continue;
      }
      if (!(co_await InstallRecordFile(*context, info, throttle)).ok() ||
          !(co_await context->store.SyncDirectory()).ok()) {
        failed_keys.insert(key);
      }
    }
    if (is_scrub_due) scrub_time = loop.GetTime();
    if (files.empty()) {
      co_await context->collection->WaitForManifestChange(loop.GetTime() + 1h);
    } else {
      co_await SleepFor(loop, kPollInterval);
    }
  }
}

}  // namespace sivf
