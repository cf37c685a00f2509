#include "controller/background_work.h"

#include <algorithm>
#include <utility>

#include "base/logging.h"
#include "controller/pacing.h"
#include "controller/policy/shard_policy.h"
#include "controller/policy/training_policy.h"
#include "controller/procedures/flush.h"
#include "controller/procedures/merge.h"
#include "controller/procedures/move.h"
#include "controller/procedures/shuffle.h"
#include "controller/steps/planning.h"
#include "controller/steps/transaction.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

// After a training job failed or was cancelled.
constexpr Duration kTrainingRetryDelay = 60s;
// The same for a first training whose tail's memory a node needs.
constexpr Duration kUrgentTrainingRetryDelay = 5s;

// Lets consecutive imports share one shuffle.
constexpr Duration kShuffleDelay = 10s;

// After a shuffle that failed or left work that it cannot do, such as balancing
// very large lists. Each attempt may rewrite the whole collection.
constexpr Duration kShuffleRetryDelay = 2min;

// Between two checks that find the workers' rows even.
constexpr Duration kRebalancingInterval = 5s;

// The new replica receives a checkpoint, which contains the tail.
constexpr Duration kReplicaReplacementTimeout = 30s;

const TailSnapshot& GetTail(const Term& term) {
  return term.GetCollection()->GetLatestSnapshot().tail;
}

bool IsReserved(Term& term, SegmentId segment_id) {
  return segment_id <= term.GetRewriteState().max_reserved_segment_id;
}

// A drain fences the log with a ReportRestart, so the view then shows it.
Task<absl::Status> CheckLogHost(Term& term, NodeId node_id) {
  SIVF_CO_RETURN_IF_ERROR(co_await term.RefreshAddresses());
  if (std::ranges::count(term.GetNodes().GetDrainingNodes(), node_id) == 0) {
    co_return absl::OkStatus();
  }
  co_return absl::AbortedError(
      absl::StrFormat("node %s is no longer active", node_id));
}

}  // namespace

Task<absl::Status> TailFlusher::operator()(Term& term) {
  const MonotonicTime now = term.GetLoop().GetTime();
  const auto manifest = term.GetManifest();
  TailState tail{GetTail(term).GetRowCount(),
                 GetTail(term).GetStoredRowCount()};
  if (!oldest_row_time_.has_value() || tail.live_row_count == 0 ||
      manifest->flushed_index() != flushed_index_) {
    oldest_row_time_ = now;
    flushed_index_ = manifest->flushed_index();
  }
  tail.age = now - *oldest_row_time_;
  if (!ShouldFlush(*manifest, tail)) co_return absl::OkStatus();
  // A retry reads no segment, so an unreadable one cannot stop the flushes.
  const bool is_routine = IsRoutineFlush(*manifest, tail) && !has_failed_;
  std::vector<SegmentId> absorbed_ids;
  if (is_routine) {
    absorbed_ids = SelectAbsorbedSegments(
        *manifest, tail.live_row_count,
        [&](const NodeId& node_id) { return term.GetNodes().IsLive(node_id); });
    std::erase_if(absorbed_ids,
                  [&](SegmentId id) { return IsReserved(term, id); });
  }
  SIVF_CO_ASSIGN_OR_RETURN(const auto transaction,
                           co_await LockTail(term, std::move(absorbed_ids)));
  if (was_aborted_) transaction->PreventPreemption();
  const absl::Status status = co_await FlushTail(
      *transaction,
      {.pacing = is_routine ? Pacing::kPaced : Pacing::kFullSpeed});
  has_failed_ = !status.ok();
  was_aborted_ = absl::IsAborted(status);
  co_return status;
}

Task<absl::Status> TrainingScheduler::operator()(Term& term) {
  const MonotonicTime now = term.GetLoop().GetTime();
  const auto manifest = term.GetManifest();
  if (const proto::Job* job = FindJob(*manifest, last_job_id_)) {
    if (!IsFinished(*job)) last_running_time_ = now;
    const bool are_upserts_waiting =
        job->kind() == proto::Job::COMPACT && IsFlushRequested(*manifest);
    const Duration retry_delay =
        are_upserts_waiting ? kUrgentTrainingRetryDelay : kTrainingRetryDelay;
    if (job->state() == proto::Job::FAILED &&
        now - last_running_time_ < retry_delay) {
      co_return absl::OkStatus();
    }
  }
  const LogIndex index = term.GetCollection()->GetLatestSnapshot().index;
  if (std::exchange(last_index_, index) != index) last_index_time_ = now;
  const auto job = PlanTrainingJob(*manifest, GetTail(term).GetRowCount(),
                                   now - last_index_time_);
  if (!job.has_value()) co_return absl::OkStatus();
  proto::Command command;
  *command.mutable_submit_job()->mutable_job() = *job;
  command.mutable_submit_job()->set_may_use_reserved_slot(true);
  command.mutable_submit_job()->mutable_job()->set_is_automatic(
      job->kind() == proto::Job::TRAIN);
  SIVF_CO_ASSIGN_OR_RETURN(last_job_id_,
                           co_await term.Propose(std::move(command)));
  last_running_time_ = now;
  co_return absl::OkStatus();
}

Task<absl::Status> SegmentMerger::operator()(Term& term) {
  const auto manifest = term.GetManifest();
  const MonotonicTime now = term.GetLoop().GetTime();
  const auto is_unsuitable_for = [&](size_t worker_count) {
    return NeedsShuffle(*manifest, worker_count, GetTail(term).GetRowCount());
  };
  // The shuffle must be necessary whether or not the absent workers return.
  const bool needs_shuffle =
      manifest->settings().auto_compaction() &&
      FindNextJob(*manifest) == nullptr &&
      is_unsuitable_for(term.GetNodes().CountExpectedWorkers()) &&
      is_unsuitable_for(term.GetNodes().GetLiveWorkers().size());
  if (!needs_shuffle || !shuffle_time_.has_value()) {
    shuffle_time_ = now + kShuffleDelay;
  } else if (now >= *shuffle_time_) {
    const absl::Status status = co_await ReshardCollection(term);
    // The flushes that ran during a new division span its boundaries.
    const bool has_progress =
        status.ok() &&
        !std::ranges::equal(manifest->shard_map().boundaries(),
                            term.GetManifest()->shard_map().boundaries());
    if (!has_progress && !absl::IsAborted(status)) {
      shuffle_time_ = term.GetLoop().GetTime() + kShuffleRetryDelay;
    }
    co_return status;
  }
  if (manifest == idle_manifest_) co_return absl::OkStatus();
  std::vector<Segments> merges = co_await RunPlanning(
      term, manifest->segments_size(), [&] { return PlanMerges(*manifest); });
  std::erase_if(merges, [&](const Segments& inputs) {
    return IsReserved(term, std::ranges::min(GetSegmentIds(inputs)));
  });
  if (merges.empty()) {
    idle_manifest_ = manifest;
    co_return absl::OkStatus();
  }
  const absl::Status status = co_await MergeSegments(term, std::move(merges));
  if (absl::IsResourceExhausted(status) &&
      term.GetRewriteState().max_reserved_segment_id == 0) {
    SIVF_CO_RETURN_IF_ERROR(co_await AbortOrphanedTransactions(term));
    SIVF_CO_RETURN_IF_ERROR(co_await ReclaimSegments(
        term, SelectReclaimableSegments(*term.GetManifest())));
  }
  co_return status;
}

Task<absl::Status> SegmentMover::operator()(Term& term) {
  const NodeTracker& nodes = term.GetNodes();
  const auto manifest = term.GetManifest();
  const WorkerAvailability workers{
      nodes.GetLiveNodes(),
      nodes.SelectResponsive(nodes.GetLiveWorkers(), 0),
      nodes.GetLostNodes(),
      nodes.GetDrainingNodes(),
      nodes.GetWorkerZones(),
      failed_copies_.GetFailedHolders(term.GetCollection()->GetId(),
                                      nodes.GetRepairDelay())};
  std::erase_if(failure_times_, [&](const auto& entry) {
    return FindSegment(*manifest, entry.first) == nullptr;
  });
  std::vector<SegmentMove> moves = co_await RunPlanning(
      term, manifest->segments_size(), [&, failure_times = failure_times_] {
        return PlanRepairs(*manifest, workers, failure_times);
      });
  const bool is_repair = !moves.empty();
  term.GetRewriteState().is_repair_pending = is_repair;
  const MonotonicTime now = term.GetLoop().GetTime();
  if (moves.empty() && now >= next_rebalancing_time_ &&
      FindNextJob(*manifest) == nullptr) {
    moves = co_await RunPlanning(term, manifest->segments_size(), [&] {
      return PlanRebalancing(*manifest, workers);
    });
    if (moves.empty()) next_rebalancing_time_ = now + kRebalancingInterval;
  }
  if (moves.empty()) co_return absl::OkStatus();
  LogInfo("collection %s: changing the holders of %d segments",
          term.GetCollection()->GetName(), moves.size());
  const MoveOptions options{
      .is_preemptible = !(is_repair && was_repair_aborted_),
      .record_failure = [&](SegmentId id) { failure_times_[id] = now; }};
  const absl::Status status =
      co_await MoveSegments(term, std::move(moves), options);
  if (!status.ok()) term.GetRewriteState().is_repair_pending = false;
  was_repair_aborted_ = is_repair && absl::IsAborted(status);
  co_return status;
}

Task<absl::Status> RepairLog(Term& term) {
  const NodeTracker& nodes = term.GetNodes();
  ReplicatedLog& log = term.GetCollection()->GetLog();
  const LogStatus status = log.GetStatus();
  WorkerAvailability hosts{.lost_node_ids = nodes.GetLostNodes(),
                           .draining_node_ids = nodes.GetDrainingNodes(),
                           .zones = nodes.GetLogZones()};
  if (hosts.lost_node_ids.empty() && hosts.draining_node_ids.empty() &&
      hosts.zones.CountZones(status.replica_node_ids) == kLogReplicaCount) {
    co_return absl::OkStatus();
  }
  hosts.live_node_ids = nodes.GetLiveNodes();
  std::erase(hosts.live_node_ids, status.excluded_node_id);
  hosts.destination_node_ids = nodes.GetLiveLogHosts();
  const auto replacement = PlanLogReplacement(status.replica_node_ids, hosts);
  if (!replacement.has_value()) co_return absl::OkStatus();
  LogInfo("collection %s: replacing log replica %s by %s",
          term.GetCollection()->GetName(), replacement->first,
          replacement->second);
  const ReplicatedLog::ReplacementCheck check = [&] {
    return CheckLogHost(term, replacement->second);
  };
  co_return co_await log.ReplaceReplica(
      replacement->first, replacement->second,
      term.GetLoop().GetTime() + kReplicaReplacementTimeout, check);
}

}  // namespace sivf
