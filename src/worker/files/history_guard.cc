#include "worker/files/history_guard.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "log/history.h"
#include "metadata/manifest.h"
#include "quarantine/quarantine_monitor.h"

namespace sivf {
namespace {

// Unlike garbage collection, counts no open transaction: it may be one that the
// other history has committed.
std::vector<std::string> ListUnassignedFiles(const proto::Manifest& manifest,
                                             const NodeId& node_id,
                                             std::set<FileKey> files) {
  for (const proto::ModelInfo& model : manifest.models()) {
    files.erase(GetFileKey(model.file()));
  }
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    if (!IsHolder(segment, node_id)) continue;
    files.erase(GetFileKey(segment.file()));
    files.erase(GetFileKey(segment.delete_bitmap()));
  }
  std::vector<std::string> names;
  for (const FileKey& key : files) {
    if (!key.HasIntermediateRows() &&
        key.kind != proto::FileReference::IMPORT_RECORD) {
      names.push_back(key.GetFileName());
    }
  }
  return names;
}

replication::History GetHistory(const proto::LogPrefix& prefix) {
  return {prefix.configuration(),
          replication::Position::FromProto(prefix.end())};
}

}  // namespace

Task<absl::Status> HistoryGuard::LoadRecord() {
  if (record_.has_value()) co_return absl::OkStatus();
  const Semaphore::Permit lock = co_await mutex_.Acquire();
  proto::HistoryRecord record;
  const absl::Status status = co_await context_.store.ReadHistoryRecord(record);
  if (IsProcessLimitError(status)) co_return status;
  // Without a record, the files may be of any earlier history.
  record_ = std::move(record);
  is_record_saved_ = status.ok();
  if (!is_record_saved_) co_await SaveRecord();
  co_return absl::OkStatus();
}

Task<absl::Status> HistoryGuard::ReviewFiles(const std::set<FileKey>& files) {
  const Semaphore::Permit lock = co_await mutex_.Acquire();
  co_return co_await UpdateRecord(files);
}

Task<> HistoryGuard::RecordOwner(LogIndex owner_id) {
  if (owner_id <= saved_index_) co_return;
  const Semaphore::Permit lock = co_await mutex_.Acquire();
  // Another history needs the review of all files.
  if (!record_.has_value() || NeedsReview()) co_return;
  const std::set<FileKey> files = {FileKey{.owner_id = owner_id}};
  (co_await UpdateRecord(files)).IgnoreError();
}

Task<absl::Status> HistoryGuard::UpdateRecord(const std::set<FileKey>& files) {
  const ReplicatedLog& log = context_.collection->GetLog();
  if (context_.collection->IsClosed() ||
      !log.GetStatus().has_applied_read_index) {
    co_return absl::OkStatus();
  }
  proto::LogPrefix prefix = log.GetAppliedPrefix();
  const auto cause = FindSupersession();
  if (cause.has_value()) {
    SetAsideRequest request{
        .collection_id = context_.collection->GetId(),
        .cause = *cause,
        .includes_log = false,
        .endangered_names = ListUnassignedFiles(*context_.GetLatestManifest(),
                                                context_.node.node_id, files),
        .default_history = *record_};
    if (!request.endangered_names.empty()) {
      SIVF_CO_RETURN_IF_ERROR(
          co_await SetFilesAside(context_.node, std::move(request)));
    }
  }
  // A fork before the owner of a file must contradict the record.
  const auto is_new = [&](const FileKey& key) {
    return record_->reviewed_prefix().end().index() < key.owner_id &&
           key.owner_id <= prefix.end().index();
  };
  if (cause.has_value() || std::ranges::any_of(files, is_new)) {
    *record_->mutable_reviewed_prefix() = std::move(prefix);
    is_record_saved_ = false;
  }
  if (!is_record_saved_) co_await SaveRecord();
  co_return absl::OkStatus();
}

std::optional<proto::QuarantineRecord::Cause> HistoryGuard::FindSupersession()
    const {
  const proto::LogPrefix& reviewed = record_->reviewed_prefix();
  const proto::LogPrefix applied =
      context_.collection->GetLog().GetAppliedPrefix();
  const auto& discards = context_.GetLatestManifest()->discard_records();
  if (!std::ranges::equal(reviewed.configuration().last_kept_indexes(),
                          applied.configuration().last_kept_indexes()) ||
      (!discards.empty() &&
       discards.rbegin()->index() > reviewed.end().index())) {
    return proto::QuarantineRecord::FORCED_RECOVERY;
  }
  // A history that the node has reviewed is committed, so every read index of
  // that history reaches its end.
  if (applied.end().index() < reviewed.end().index() ||
      replication::HaveDiverged(GetHistory(reviewed), GetHistory(applied))) {
    return proto::QuarantineRecord::DIVERGED_HISTORY;
  }
  return std::nullopt;
}

// A full disk must not stop garbage collection. An outdated record only causes
// another review.
Task<> HistoryGuard::SaveRecord() {
  const auto view = context_.directory.GetView();
  const auto entry = view->collections.find(context_.collection->GetId());
  if (entry == view->collections.end()) co_return;
  *record_->mutable_collection() = entry->second;
  is_record_saved_ =
      (co_await context_.store.WriteHistoryRecord(*record_)).ok();
  if (is_record_saved_) saved_index_ = record_->reviewed_prefix().end().index();
}

}  // namespace sivf
