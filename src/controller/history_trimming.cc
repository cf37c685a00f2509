#include "controller/history_trimming.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "controller/fold_pacer.h"
#include "controller/jobs.h"
#include "controller/policy/edit_fold_policy.h"
#include "controller/procedures/fold.h"
#include "controller/steps/record_step.h"
#include "controller/steps/transaction.h"
#include "controller/steps/worker_calls.h"
#include "metadata/import_edits.h"
#include "metadata/manifest.h"
#include "metadata/snapshot_memory.h"
#include "metadata/state_limits.h"

namespace sivf {
namespace {

// Lets a short transaction finish although the history fills quickly.
constexpr Duration kMaxBlockedTime = 10s;

// Between folds that fail for lack of space. Each adds two log entries.
constexpr Duration kFullDiskRetryDelay = 4s;

// A disk that is full for less time keeps its segments.
constexpr Duration kFullDiskGracePeriod = 10s;

// A failure after this time without one starts another grace period.
constexpr Duration kDiskFailureExpiry = 60s;

// An urgent fold that fails for lack of space shrinks by this factor.
constexpr size_t kFailedFoldDivisor = 4;

// An import's writes are spilled at this fraction of `max_change_count`.
constexpr uint64_t kSpillDivisor = 16;

// Returns whether the changes after `index` nearly fill the history.
bool IsOverdue(const Snapshot& snapshot, LogIndex index) {
  const uint64_t max_count = GetMaxChangeCount(*snapshot.manifest);
  return snapshot.changes.CountChanges(index) >= max_count - (max_count / 4);
}

// Returns the transactions that are overdue or lock an overdue segment.
std::vector<LogIndex> FindBlockingTransactions(const Snapshot& snapshot) {
  std::vector<LogIndex> transaction_ids;
  if (!IsOverdue(snapshot, 0) && !AreEditsOverdue(snapshot, 0) &&
      !IsFoldRequested(snapshot, 0, 0)) {
    return transaction_ids;
  }
  for (const proto::Transaction& transaction :
       snapshot.manifest->transactions()) {
    if (transaction.publishes_no_rows()) continue;
    LogIndex index = transaction.transaction_id();
    for (const SegmentId id : transaction.segment_ids()) {
      index =
          std::min(index, FindSegment(*snapshot.manifest, id)->base_index());
    }
    // A flush and an import lock the tail. They cannot take smaller steps, so a
    // request for memory waits for them.
    if (IsOverdue(snapshot, index) || AreEditsOverdue(snapshot, index) ||
        (!transaction.locks_tail() &&
         IsFoldRequested(snapshot, index, index))) {
      transaction_ids.push_back(transaction.transaction_id());
    }
  }
  return transaction_ids;
}

// A rewrite repeats its step with fewer segments. Another attempt of an import
// would fill the history again, so an import fails.
Task<absl::Status> EndBlockingTransaction(Term& term, LogIndex transaction_id) {
  Term::TransactionTable& table = term.GetTransactions();
  if (table.history_exempt_ids.contains(transaction_id)) {
    co_return absl::OkStatus();
  }
  const proto::Job* job = nullptr;
  const auto manifest = term.GetManifest();
  if (const auto entry = table.job_ids.find(transaction_id);
      entry != table.job_ids.end()) {
    table.history_aborted_ids.insert(transaction_id);
    job = FindJob(*manifest, entry->second);
  }
  if (job != nullptr && job->kind() == proto::Job::IMPORT) {
    SIVF_CO_RETURN_IF_ERROR(co_await FinishJob(
        term, job->job_id(),
        absl::ResourceExhaustedError(absl::StrFormat(
            "the job kept the change history from being trimmed until that "
            "neared its limit of %d changes; repeat it at a lower write rate",
            GetMaxChangeCount(*term.GetManifest())))));
  }
  co_return co_await AbortTransaction(term, transaction_id);
}

// Requires that `manifest` has an import with a record.
Task<absl::Status> SpillOldestWrites(Term& term,
                                     const proto::Manifest& manifest,
                                     HistoryKind kind, bool is_urgent) {
  const auto get_spilled_index = [&](const proto::Job& job) {
    if (!job.has_import_record()) return HistoryRetention::kUnneeded;
    return kind == HistoryKind::kEdit ? GetSpilledEditIndex(job)
                                      : job.import_record().spilled_index();
  };
  const LogIndex job_id =
      std::ranges::min_element(manifest.jobs(), {}, get_spilled_index)
          ->job_id();
  // An attempt that cannot succeed would still add two log entries.
  SIVF_CO_RETURN_IF_ERROR(
      SelectWorkers({.term = term, .allows_fewer_workers = is_urgent})
          .status());
  co_return co_await SpillWrites(term, job_id, kind, is_urgent);
}

}  // namespace

Task<absl::Status> ChangeFolder::RunRoutineFold(
    Term& term, std::vector<SegmentId> segment_ids) {
  const MonotonicTime start_time = term.GetLoop().GetTime();
  if (disk_failures_.has_value()) {
    const DiskFailures failures = *disk_failures_;
    if (start_time - failures.last_time >= kDiskFailureExpiry) {
      disk_failures_.reset();
    } else if (start_time - failures.last_time < kFullDiskRetryDelay) {
      if (failures.last_time - failures.first_time < kFullDiskGracePeriod ||
          !term.GetManifest()->settings().auto_compaction()) {
        co_return absl::OkStatus();
      }
      // Round robin, so that a segment that fails blocks no other.
      const auto next = std::ranges::upper_bound(segment_ids, last_segment_id_);
      last_segment_id_ =
          next != segment_ids.end() ? *next : segment_ids.front();
      co_return co_await FoldWithoutFullHolders(term, last_segment_id_);
    }
  }
  const absl::Status status =
      co_await FoldChanges(term, std::move(segment_ids), /*is_urgent=*/false);
  if (absl::IsResourceExhausted(status)) {
    const MonotonicTime now = term.GetLoop().GetTime();
    disk_failures_ = DiskFailures{.first_time = disk_failures_.has_value()
                                                    ? disk_failures_->first_time
                                                    : now,
                                  .last_time = now};
  } else if (status.ok()) {
    disk_failures_.reset();
  }
  co_return status;
}

Task<absl::Status> ChangeFolder::FoldNextSegments(Term& term) {
  const Snapshot snapshot = term.GetCollection()->GetLatestSnapshot();
  const auto is_live = [&](const NodeId& node_id) {
    return term.GetNodes().IsLive(node_id);
  };
  Segments inputs = SelectFoldInputs(
      *snapshot.manifest,
      [&](LogIndex index) { return snapshot.changes.CountChanges(index); },
      is_live);
  if (inputs.empty()) inputs = SelectEditFoldInputs(snapshot, is_live);
  const auto is_overdue = [&](const proto::SegmentInfo& segment) {
    return IsOverdue(snapshot, segment.base_index()) ||
           IsEditFoldUrgent(snapshot, segment) ||
           IsFoldRequested(snapshot, segment.base_index(),
                           GetEditIndex(segment));
  };
  // The default segment has the base index and the edit index 0.
  if (is_overdue({}) &&
      SelectWorkers({.term = term, .allows_fewer_workers = true}).ok()) {
    const std::vector<SegmentId> due_ids = GetSegmentIds(inputs);
    // Repair may be far off, so one live holder suffices now.
    for (const proto::SegmentInfo& segment : snapshot.manifest->segments()) {
      if (is_overdue(segment) &&
          !IsSegmentLocked(*snapshot.manifest, segment.segment_id()) &&
          !std::ranges::binary_search(due_ids, segment.segment_id()) &&
          std::ranges::any_of(segment.node_ids(), is_live)) {
        inputs.push_back(segment);
      }
    }
  }
  if (inputs.empty()) co_return absl::OkStatus();
  if (std::ranges::none_of(inputs, is_overdue)) {
    co_return co_await RunRoutineFold(term,
                                      SelectNextInputs(std::move(inputs)));
  }
  co_return co_await RunUrgentFold(term, SelectNextInputs(std::move(inputs)));
}

std::vector<SegmentId> ChangeFolder::SelectNextInputs(Segments inputs) {
  // Round robin, so that each segment is reached beside a feed of updates.
  std::ranges::sort(inputs, {}, [this](const proto::SegmentInfo& segment) {
    return std::pair(segment.segment_id() <= last_selected_id_,
                     segment.segment_id());
  });
  inputs = LimitFoldInputs(std::move(inputs), max_replaced_bytes_);
  last_selected_id_ = inputs.back().segment_id();
  std::vector<SegmentId> segment_ids = GetSegmentIds(inputs);
  std::ranges::sort(segment_ids);
  return segment_ids;
}

Task<absl::Status> ChangeFolder::RunUrgentFold(
    Term& term, std::vector<SegmentId> segment_ids) {
  const bool is_partial = segment_ids.size() > max_urgent_segment_count_;
  if (is_partial) {
    // Round robin, so that a segment that fails blocks no other.
    std::ranges::rotate(
        segment_ids, std::ranges::upper_bound(segment_ids, last_segment_id_));
    segment_ids.resize(max_urgent_segment_count_);
    last_segment_id_ = segment_ids.back();
  }
  const size_t segment_count = segment_ids.size();
  term.GetTransactions().has_urgent_fold = true;
  const absl::Status status =
      co_await FoldChanges(term, std::move(segment_ids), /*is_urgent=*/true);
  term.GetTransactions().has_urgent_fold = false;
  if (absl::IsResourceExhausted(status)) {
    max_urgent_segment_count_ =
        std::max<size_t>(segment_count / kFailedFoldDivisor, 1);
  } else if (status.ok()) {
    max_urgent_segment_count_ = is_partial ? segment_count + 1 : SIZE_MAX;
  }
  co_return status;
}

Task<absl::Status> ChangeFolder::operator()(Term& term) {
  const std::vector<LogIndex> blocking_ids =
      FindBlockingTransactions(term.GetCollection()->GetLatestSnapshot());
  const MonotonicTime now = term.GetLoop().GetTime();
  if (blocking_ids.empty()) {
    blocked_time_.reset();
  } else if (!blocked_time_.has_value()) {
    blocked_time_ = now;
  } else if (now - *blocked_time_ >= kMaxBlockedTime) {
    for (const LogIndex transaction_id : blocking_ids) {
      SIVF_CO_RETURN_IF_ERROR(
          co_await EndBlockingTransaction(term, transaction_id));
    }
  }
  if (disk_failures_.has_value() || max_urgent_segment_count_ != SIZE_MAX) {
    // The locks of a failed fold would hide its segments from the round robin.
    SIVF_CO_RETURN_IF_ERROR(co_await AbortOrphanedTransactions(term));
  }
  co_return co_await FoldNextSegments(term);
}

Task<absl::Status> SpillNextImportRecord(Term& term) {
  const Snapshot snapshot = term.GetCollection()->GetLatestSnapshot();
  const proto::Manifest& manifest = *snapshot.manifest;
  // Serves the imports that hold back each history the most.
  const HistoryRetention retention(snapshot.manifest);
  absl::Status status;
  if (snapshot.changes.CountChanges(retention.import_index) >
      GetMaxChangeCount(manifest) / kSpillDivisor) {
    status =
        co_await SpillOldestWrites(term, manifest, HistoryKind::kChange,
                                   IsOverdue(snapshot, retention.import_index));
  }
  const EditLoad load =
      snapshot.edits.GetLoadAfter(retention.import_edit_index);
  if (load.Exceeds(GetEditSpillLoad(manifest))) {
    status.Update(co_await SpillOldestWrites(
        term, manifest, HistoryKind::kEdit,
        AreEditsOverdue(snapshot, retention.import_edit_index) ||
            load.filter_weight >
                GetMaxUnspilledLoad(manifest).filter_weight / 2));
  }
  co_return status;
}

}  // namespace sivf
