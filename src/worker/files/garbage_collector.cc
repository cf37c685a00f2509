#include "worker/files/garbage_collector.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <set>
#include <utility>
#include <vector>

#include "base/crc32c.h"
#include "base/logging.h"
#include "metadata/manifest.h"
#include "metadata/manifest_delta.h"

namespace sivf {
namespace {

// Short against the snapshot retention, for which a replaced file stays anyway.
constexpr Duration kGarbageCollectionPeriod = 1s;

// A forced recovery of the log may undo the move of a segment to this node, and
// then looks for copies on all nodes. This exceeds its timeouts.
constexpr Duration kAdoptionPeriod = 10min;

// The transaction that moves a record file locks nothing.
bool MayMoveRecordFile(const proto::Transaction& transaction) {
  return transaction.segment_ids().empty() && !transaction.locks_tail();
}

void EraseSegmentFiles(const proto::SegmentInfo& segment,
                       std::set<FileKey>& files) {
  files.erase(GetFileKey(segment.file()));
  files.erase(GetFileKey(segment.delete_bitmap()));
}

// Skips the segments and transactions that `handled` has too.
void EraseRequiredFiles(const proto::Manifest& manifest,
                        const proto::Manifest* handled, const NodeId& node_id,
                        bool may_receive_record_files,
                        std::set<FileKey>& files) {
  for (const proto::ModelInfo& model : manifest.models()) {
    files.erase(GetFileKey(model.file()));
  }
  if (handled != nullptr) {
    const ManifestDelta delta = ComputeManifestDelta(*handled, manifest);
    for (const proto::SegmentInfo* segment : delta.added) {
      if (IsHolder(*segment, node_id)) EraseSegmentFiles(*segment, files);
    }
  }
  // A locked segment may be in transit to this node. It does not change while
  // its transaction is open.
  for (const proto::Transaction& transaction : manifest.transactions()) {
    if (files.empty() ||
        (handled != nullptr &&
         FindTransaction(*handled, transaction.transaction_id()) != nullptr)) {
      continue;
    }
    for (const SegmentId id : transaction.segment_ids()) {
      if (const auto* segment = FindSegment(manifest, id)) {
        EraseSegmentFiles(*segment, files);
      }
    }
  }
  for (const proto::Job& job : manifest.jobs()) {
    for (const proto::ImportRecordFile& info : job.import_record().files()) {
      if (std::ranges::count(info.node_ids(), node_id) > 0 ||
          may_receive_record_files) {
        files.erase(GetFileKey(info.file()));
      }
    }
  }
}

bool IsNeededByOwner(const proto::Manifest& manifest, FileKey key) {
  if (key.HasIntermediateRows()) {
    const proto::Job* owner = FindOwnerJob(manifest, key.owner_id);
    if (owner != nullptr && owner->is_published()) return false;
  }
  // A job owns its parts and the output of its first attempt.
  const proto::Job* job = FindJob(manifest, key.owner_id);
  const bool is_superseded = job != nullptr && job->attempt_index() != 0 &&
                             key.kind != proto::FileReference::IMPORT_PART;
  return !is_superseded && IsOwnerActive(manifest, key.owner_id);
}

// Tells whether the log has recently had a forced recovery. The start of the
// process counts as one if the log has ever had any.
class RecoveryTracker {
 public:
  bool IsRecoveryRecent(LogIndex index, MonotonicTime now) {
    const uint64_t history_number = GetHistoryNumber(index);
    if (std::exchange(history_number_, history_number) != history_number) {
      end_time_ = now + kAdoptionPeriod;
    }
    return now < end_time_;
  }

 private:
  uint64_t history_number_ = 0;
  MonotonicTime end_time_ = MonotonicTime::min();
};

std::set<FileKey> SelectGarbage(const CollectionContext& context,
                                RecoveryTracker& recoveries,
                                HeldSegments& held_segments,
                                std::set<FileKey> files) {
  Collection& collection = *context.collection;
  // Before that, the manifest may predate a file's assignment to this node.
  if (collection.IsClosed() ||
      !collection.GetLog().GetStatus().has_applied_read_index) {
    return {};
  }
  const auto manifests = collection.GetRetainedManifests();
  const Snapshot& snapshot = collection.GetLatestSnapshot();
  std::erase_if(files, [&](const FileKey& key) {
    return key.owner_id > snapshot.index ||
           IsNeededByOwner(*snapshot.manifest, key);
  });
  if (recoveries.IsRecoveryRecent(snapshot.index,
                                  context.node.loop.GetTime())) {
    for (const proto::SegmentInfo& segment : snapshot.manifest->segments()) {
      EraseSegmentFiles(segment, files);
    }
  }
  const bool may_receive_record_files =
      std::ranges::any_of(snapshot.manifest->transactions(), MayMoveRecordFile);
  for (const auto* segment : held_segments.ListSegments(snapshot.manifest)) {
    EraseSegmentFiles(*segment, files);
  }
  // The last manifest is that of `snapshot`.
  const proto::Manifest* handled = nullptr;
  for (const auto& manifest : std::views::reverse(manifests)) {
    if (files.empty()) break;
    EraseRequiredFiles(*manifest, handled, context.node.node_id,
                       may_receive_record_files, files);
    handled = manifest.get();
  }
  return files;
}

// Returns whether `node_id` is one of the two live workers without the log role
// that keep a spare checkpoint of the collection. Machines with that role often
// share a cause of failure.
bool KeepsSpareCheckpoint(const ClusterView& view, const NodeId& node_id,
                          CollectionId collection_id) {
  constexpr size_t kCopyCount = 2;
  const auto is_eligible = [](const Member& member) {
    return member.AcceptsSegments() && !member.registration.is_log_replica();
  };
  const auto get_rank = [&](const NodeId& id) {
    // The multiplication gives each collection another order of the nodes.
    constexpr uint64_t kMultiplier = 0x9E3779B97F4A7C15;
    return std::pair((ComputeCrc32c(id) ^ collection_id) * kMultiplier,
                     std::string_view(id));
  };
  const auto own = view.members.find(node_id);
  if (own == view.members.end() || !is_eligible(own->second)) return false;
  const auto own_rank = get_rank(node_id);
  size_t preceding_count = 0;
  for (const auto& [id, member] : view.members) {
    if (member.is_live && is_eligible(member) && get_rank(id) < own_rank &&
        ++preceding_count == kCopyCount) {
      return false;
    }
  }
  return true;
}

Task<absl::Status> CollectGarbage(CollectionContext& context,
                                  RecoveryTracker& recoveries,
                                  HeldSegments& held_segments,
                                  HistoryGuard& guard) {
  std::erase_if(context.runs, [&](const auto& entry) {
    return !IsNeededByOwner(*context.GetLatestManifest(),
                            {.owner_id = entry.second->owner_id,
                             .kind = proto::FileReference::ROW_RUN});
  });
  if (!context.overlays.IsEmpty()) {
    context.overlays.RemoveUnused(context.collection->GetRetainedManifests(),
                                  context.node.background_executor);
  }
  ReplicatedLog& log = context.collection->GetLog();
  const bool keeps_checkpoint =
      KeepsSpareCheckpoint(*context.directory.GetView(), context.node.node_id,
                           context.collection->GetId());
  log.SetKeepsSpareCheckpoint(keeps_checkpoint);
  if (keeps_checkpoint) {
    // A checkpoint from before a forced recovery may have discarded entries.
    const LogIndex history_start =
        GetHistoryNumber(context.collection->GetLatestSnapshot().index) *
        kForcedRecoveryIndexGap;
    co_await log.PreserveEntries(
        std::max(history_start, context.GetLatestManifest()->commit_index()));
  }
  SIVF_CO_RETURN_IF_ERROR(co_await guard.LoadRecord());
  SIVF_CO_ASSIGN_OR_RETURN(FileStore::Listing listing,
                           co_await context.store.ListFiles());
  absl::Status status;
  for (const FileKey& key : listing.temporary_files) {
    if (const auto lock = context.store.TryLockFile(key)) {
      status.Update(co_await context.store.RemoveTemporaryFile(key));
    }
  }
  SIVF_CO_RETURN_IF_ERROR(co_await guard.ReviewFiles(listing.files));
  if (guard.NeedsReview()) co_return status;
  // Selects and locks without suspending: a task that requires one of the files
  // later waits for its removal, then fetches it again.
  listing.files.merge(context.cache.GetKeys());
  std::vector<std::pair<FileKey, FileStore::FileLock>> garbage;
  for (const FileKey& key : SelectGarbage(context, recoveries, held_segments,
                                          std::move(listing.files))) {
    if (auto lock = context.store.TryLockFile(key)) {
      garbage.emplace_back(key, *std::move(lock));
    }
  }
  const auto may_be_replaced = [](const auto& file) {
    return !file.first.HasIntermediateRows();
  };
  if (std::ranges::any_of(garbage, may_be_replaced) &&
      !co_await log.PreserveEntries(
          context.GetLatestManifest()->commit_index())) {
    co_return status;
  }
  for (; !garbage.empty(); garbage.pop_back()) {
    status.Update(co_await context.cache.RemoveFile(garbage.back().first));
  }
  co_return status;
}

}  // namespace

Task<> RunGarbageCollector(std::shared_ptr<CollectionContext> context,
                           std::shared_ptr<HistoryGuard> guard) {
  RecoveryTracker recoveries;
  HeldSegments held_segments(context->node.node_id);
  absl::Status previous_status;
  while (!context->collection->IsClosed()) {
    const absl::Status status =
        co_await CollectGarbage(*context, recoveries, held_segments, *guard);
    if (!status.ok() && previous_status.ok()) {
      LogWarning("collection %s: garbage collection failed: %s",
                 context->collection->GetName(), GetMessage(status));
    }
    previous_status = status;
    co_await SleepFor(context->node.loop, kGarbageCollectionPeriod);
  }
}

}  // namespace sivf
