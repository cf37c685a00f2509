// The Coordinator's methods for operators.

#include <algorithm>
#include <utility>

#include "base/async.h"
#include "cluster/catalog.h"
#include "coordinator/admin/collection_recovery.h"
#include "coordinator/coordinator.h"
#include "coordinator/fresh_read.h"
#include "coordinator/recall/level_searches.h"
#include "coordinator/recall/recall_measurement.h"

namespace sivf {
namespace {

constexpr Duration kDiskPollInterval = 1s;
constexpr int kMinMeasurementAttemptCount = 3;

// Gives up the catalog's absent voters after `recoveries`.
Task<absl::Status> RecoverCatalog(
    Catalog& catalog, const std::vector<CollectionRecovery>& recoveries,
    bool are_nodes_stopped, MonotonicTime deadline) {
  bool has_report = false;
  for (const CollectionRecovery& recovery : recoveries) {
    // A former replica still serves, or may.
    if (absl::IsFailedPrecondition(recovery.error)) co_return absl::OkStatus();
    has_report |= !recovery.error.ok() ||
                  recovery.last_kept_version.has_value() ||
                  !recovery.discarded_segments.empty() ||
                  recovery.lost_record_file_count > 0;
  }
  const absl::Status status = co_await catalog.WaitForLiveNodes(deadline);
  if (status.ok() || are_nodes_stopped) {
    co_return co_await catalog.ReplaceAbsentVoters(deadline);
  }
  // The absent majority may be serving. A refusal would hide a loss's report.
  co_return has_report ? absl::OkStatus()
                       : absl::InvalidArgumentError(status.message());
}

// Like ReadFreshSnapshot, but the scope has no deadline, since `measure` has a
// timeout for each of its steps.
template <typename Measure>
std::invoke_result_t<Measure, const ReadScope&> MeasureFreshSnapshot(
    EventLoop& loop, FanoutDriver& fanout, Collection& collection,
    ReadKind kind, Measure measure) {
  const MonotonicTime start_time = loop.GetTime();
  for (int attempt_count = 1;; ++attempt_count) {
    SIVF_CO_ASSIGN_OR_RETURN(
        const Snapshot snapshot,
        co_await PinFreshSnapshot(fanout, collection,
                                  loop.GetTime() + kMaxSearchTimeout, kind));
    const ReadScope scope = fanout.CreateScope(snapshot, MonotonicTime::max());
    auto result = co_await measure(scope);
    if (!absl::IsOutOfRange(result.status())) co_return result;
    if (attempt_count >= kMinMeasurementAttemptCount &&
        loop.GetTime() >= start_time + kMaxSearchTimeout) {
      co_return absl::UnavailableError(absl::StrFormat(
          "the workers discarded the snapshots of %d attempts: %s",
          attempt_count, GetMessage(result.status())));
    }
  }
}

}  // namespace

Service::Result<std::vector<CollectionRecovery>> Coordinator::RecoverCluster(
    bool are_nodes_stopped) {
  SIVF_CO_RETURN_IF_ERROR(
      co_await registry_.RefreshCatalog(GetRequestDeadline()));
  std::vector<Task<CollectionRecovery>> tasks;
  for (const auto& [id, collection] : registry_.GetCollections()) {
    tasks.push_back(
        RecoverCollection(context_, directory_, collection, are_nodes_stopped));
  }
  std::vector<CollectionRecovery> recoveries =
      co_await WaitForAll(context_.loop, std::move(tasks));
  SIVF_CO_RETURN_IF_ERROR(co_await RecoverCatalog(directory_.GetCatalog(),
                                                  recoveries, are_nodes_stopped,
                                                  GetRequestDeadline()));
  std::ranges::sort(recoveries, {}, &CollectionRecovery::name);
  co_return recoveries;
}

Service::Result<RecallResult> Coordinator::MeasureRecall(
    std::string name, RecallRequest request) {
  if (is_measuring_recall_) {
    co_return absl::ResourceExhaustedError(
        "this node is already measuring recall");
  }
  const MonotonicTime deadline = context_.loop.GetTime() + kMaxSearchTimeout;
  std::shared_ptr<const ClusterView> view;
  is_measuring_recall_ = true;
  auto result = co_await CallWithCollection(
      name, deadline, [&](const CollectionPointer& collection) {
        return MeasureFreshSnapshot(
            context_.loop, fanout_, *collection, ReadKind::kClientRows,
            [&](const ReadScope& scope) {
              view = directory_.GetView();
              return MeasureSnapshotRecall(context_, *view, search_context_,
                                           scope, request, recall_step_work_);
            });
      });
  is_measuring_recall_ = false;
  co_return result;
}

Service::Result<CalibrationTrials> Coordinator::MeasureCalibrationTrials(
    std::shared_ptr<Collection> collection, CalibrationBatch batch) {
  co_return co_await MeasureFreshSnapshot(
      context_.loop, fanout_, *collection, ReadKind::kMetadata,
      [&](const ReadScope& scope) {
        return RunCalibrationTrials(search_context_, scope, batch);
      });
}

Task<> Coordinator::MonitorDiskSpace() {
  while (true) {
    const absl::StatusOr<DiskSpace> space =
        co_await RunOn(context_.loop, context_.disk_executor, [this] {
          return context_.file_system.GetDiskSpace(context_.data_directory);
        });
    available_disk_bytes_ =
        space.ok() ? std::optional(space->available_bytes) : std::nullopt;
    co_await SleepFor(context_.loop, kDiskPollInterval);
  }
}

}  // namespace sivf
