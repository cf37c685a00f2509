#include "worker/files/record_repair.h"

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "metadata/import_parts.h"

namespace sivf {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr uint64_t kRepairBytesPerSecond = 50'000'000;

struct AssignedFile {
  proto::FileReference file;
  std::vector<NodeId> holder_ids;
};

std::vector<AssignedFile> ListAssignedFiles(const CollectionContext& context,
                                            ImportFileKind kind) {
  std::vector<AssignedFile> files;
  const NodeId& node_id = context.node.node_id;
  const auto manifest = context.GetLatestManifest();
  if (kind == ImportFileKind::kPart) {
    for (const proto::ImportPartInfo* part : ListRequiredParts(*manifest)) {
      if (part->node_id() == node_id || part->copy_node_id() == node_id) {
        files.push_back({part->file(), GetPartHolders(*part)});
      }
    }
    return files;
  }
  for (const proto::Job& job : manifest->jobs()) {
    for (const proto::ImportRecordFile& info : job.import_record().files()) {
      const auto& holder_ids = info.node_ids();
      if (std::ranges::count(holder_ids, node_id) > 0) {
        files.push_back({info.file(), {holder_ids.begin(), holder_ids.end()}});
      }
    }
  }
  return files;
}

Task<absl::Status> InstallAssignedFile(CollectionContext& context,
                                       AssignedFile info, Throttle& throttle) {
  const FileStore::FileLock lock =
      co_await context.store.LockFile(GetFileKey(info.file));
  const absl::Status status =
      co_await context.store.ScrubFile(info.file, throttle);
  if (status.ok() || IsProcessLimitError(status)) co_return status;
  co_return co_await context.transfer.FetchFile(info.file, info.holder_ids,
                                                throttle);
}

}  // namespace

Task<absl::Status> InstallRecordFile(CollectionContext& context,
                                     const proto::ImportRecordFile& info,
                                     Throttle& throttle) {
  return InstallAssignedFile(
      context, {info.file(), {info.node_ids().begin(), info.node_ids().end()}},
      throttle);
}

absl::Status CheckImportFiles(const CollectionContext& context,
                              ImportFileKind kind) {
  for (const AssignedFile& info : ListAssignedFiles(context, kind)) {
    const FileKey key = GetFileKey(info.file);
    if (context.store.IsVerified(key)) continue;
    return absl::UnavailableError(absl::StrFormat(
        "file %s of an unpublished import is not verified or restored yet",
        key.GetFileName()));
  }
  return absl::OkStatus();
}

Task<> RunImportFileRepair(std::shared_ptr<CollectionContext> context,
                           ImportFileKind kind, Duration scrub_period) {
  EventLoop& loop = context->node.loop;
  MonotonicTime scrub_time = loop.GetTime();
  std::set<FileKey> failed_keys;
  while (!context->collection->IsClosed()) {
    const bool is_scrub_due = loop.GetTime() >= scrub_time + scrub_period;
    const std::set<FileKey> retried_keys = std::exchange(failed_keys, {});
    const auto files = ListAssignedFiles(*context, kind);
    Throttle throttle = context->MakeThrottle(kRepairBytesPerSecond);
    for (const AssignedFile& info : files) {
      const FileKey key = GetFileKey(info.file);
      if (!is_scrub_due && context->store.IsVerified(key) &&
          !retried_keys.contains(key)) {
        continue;
      }
      if (!(co_await InstallAssignedFile(*context, info, throttle)).ok() ||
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
