#include "controller/steps/worker_calls.h"

#include <algorithm>

#include "absl/strings/str_join.h"
#include "metadata/transaction_edits.h"

namespace sivf {
namespace {

// How soon a call notices that its scope has ended or its worker is absent.
constexpr Duration kWatchInterval = 100ms;

// Covers the wait behind other tasks of the worker.
constexpr Duration kBaseTaskTimeout = 60s;
// A small fraction of one core's speed.
constexpr double kMultiplicationsPerSecond = 2e9;
// The cost of copying and encoding a row, in centroids: 2 MB/s.
constexpr uint64_t kRowCopyCost = 4096;
constexpr Duration kMaxTaskTimeout = 24h;
constexpr int kMaxTimeoutFactor = 32;

absl::StatusOr<NodeIds> SelectWorkersWithMinimum(const Term& term,
                                                 size_t min_count) {
  const size_t replication_factor =
      term.GetManifest()->settings().replication_factor();
  NodeIds workers = term.GetNodes().SelectResponsive(
      term.GetNodes().GetLiveWorkers(), replication_factor);
  if (workers.size() < min_count) {
    return absl::UnavailableError(
        absl::StrFormat("%d workers are live, but replication_factor is %d",
                        workers.size(), replication_factor));
  }
  return workers;
}

}  // namespace

Task<> Backoff::Wait(EventLoop& loop) {
  return SleepFor(loop, std::exchange(delay_, std::min(2 * delay_, kMaxDelay)));
}

Duration EstimateTaskTimeout(const Scope& scope, uint64_t row_count,
                             uint64_t centroid_count) {
  using Seconds = std::chrono::duration<double>;
  const double component_count =
      static_cast<double>(row_count) *
      scope.term.GetManifest()->settings().dimension();
  const Seconds work_time(component_count * (centroid_count + kRowCopyCost) /
                          kMultiplicationsPerSecond);
  return kBaseTaskTimeout + std::chrono::duration_cast<Duration>(
                                std::min<Seconds>(work_time, kMaxTaskTimeout));
}

namespace internal {

proto::TaskScope MakeTaskScope(const Scope& scope) {
  const Collection& collection = *scope.term.GetCollection();
  proto::TaskScope task_scope;
  task_scope.set_collection_id(collection.GetId());
  task_scope.set_owner_id(scope.owner_id);
  task_scope.set_is_read_only(scope.owner_id == 0);
  task_scope.set_is_growth(!scope.reclaims_space);
  task_scope.set_min_index(collection.GetLatestSnapshot().index);
  for (const NodeId& node_id : scope.term.GetNodes().GetAbsentNodes(0s)) {
    task_scope.add_absent_node_ids(node_id);
  }
  return task_scope;
}

Task<absl::Status> WatchCall(const Scope& scope, const NodeId& node_id,
                             Notifier& finished,
                             std::function<bool()> is_finished) {
  const MonotonicTime start_time = scope.term.GetLoop().GetTime();
  while (!is_finished()) {
    SIVF_CO_RETURN_IF_ERROR(scope.CheckActive());
    if (!scope.term.GetNodes().IsLive(node_id)) {
      co_return absl::UnavailableError(absl::StrFormat(
          "node %s has lost its lease or is unreachable", node_id));
    }
    const Duration elapsed = scope.term.GetLoop().GetTime() - start_time;
    if (scope.abandons_call && scope.abandons_call(node_id, elapsed)) {
      co_return RecordCallFailure(
          scope, node_id,
          absl::UnavailableError(absl::StrFormat(
              "no response after %d s, far longer than other workers need",
              elapsed / 1s)));
    }
    co_await finished.WaitUntil(scope.term.GetLoop().GetTime() +
                                kWatchInterval);
  }
  co_return absl::OkStatus();
}

void ExtendTimeouts(Term& term, int expired_factor) {
  term.GetTimeoutFactor() = std::clamp(
      2 * expired_factor, term.GetTimeoutFactor(), kMaxTimeoutFactor);
}

absl::Status RecordCallFailure(const Scope& scope, const NodeId& node_id,
                               const absl::Status& status) {
  if (IsPermanent(status) || absl::IsAborted(status)) return status;
  scope.term.GetNodes().RecordFailure(node_id);
  return AddContext(status, absl::StrFormat("task on node %s", node_id));
}

}  // namespace internal

absl::StatusOr<NodeIds> SelectWorkers(const Term& term) {
  return SelectWorkersWithMinimum(
      term, term.GetManifest()->settings().replication_factor());
}

absl::StatusOr<NodeIds> SelectWorkers(const Scope& scope) {
  if (!scope.allows_fewer_workers) return SelectWorkers(scope.term);
  return SelectWorkersWithMinimum(scope.term, kMinReplicationFactor);
}

absl::StatusOr<std::map<NodeId, std::vector<size_t>>> AssignToHolders(
    const Term& term, const Segments& segments) {
  std::map<NodeId, std::vector<size_t>> indexes;
  std::map<NodeId, uint64_t> row_counts;
  for (size_t i = 0; i < segments.size(); ++i) {
    const NodeIds holders =
        term.GetNodes().SelectResponsive(GetHolders(segments[i]), 1);
    if (holders.empty()) {
      return absl::UnavailableError(
          absl::StrFormat("no holder of segment %d is live; its holders are %s",
                          segments[i].segment_id(),
                          absl::StrJoin(segments[i].node_ids(), ", ")));
    }
    const NodeId& holder = *std::ranges::min_element(
        holders, {}, [&](const NodeId& id) { return row_counts[id]; });
    row_counts[holder] += segments[i].row_count();
    indexes[holder].push_back(i);
  }
  return indexes;
}

}  // namespace sivf
